"""The run folder: raw logs while a run lasts (``logs``), and tables once it is over."""
