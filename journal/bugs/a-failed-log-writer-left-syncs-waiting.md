# If the log's writer failed other than by its disk, a sync never returned

A model that reviewed 0.4.0 found it by reading. The writing thread passed on only `OSError`, so after a `MemoryError` it ended in silence. It now passes on any error, which fails the run. There is no cost.

The test is in `test_live_hostlog.py`.
