"""The controller: no clock, socket, disk, NumPy or randomness, and no word of attacks."""
