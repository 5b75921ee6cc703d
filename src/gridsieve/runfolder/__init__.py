"""The run folder. A run writes only its ``log``, and ``gather`` makes all the rest from that."""
