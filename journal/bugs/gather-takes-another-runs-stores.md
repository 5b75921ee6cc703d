# `gather runs/*` overwrote a killed run's only stores with another run's

A model that tested the hosts found it. The second folder counted as a PART, and only logs were checked for their run. A finished run has none, so its stores won for being later.

Every folder must now show its run, by `run.json` or its logs, before anything is written. A folder that names no run is held against the logs by its scenario and keys. Stores without a log are refused, since nothing in a store names its run.

Two virtual runs of one scenario have one name, as their records are the same bits. But the wall clock cuts their segments, so a mix of the two would have holes. Two different frames under one key give that away.
A random name would have been simpler, and would have made `run.json` differ between runs of one seed in more than its CPU time.

The tests are `test_another_runs_stores_are_refused` and the two after it. An older test gave stores in PARTs with empty logs; those now hold a segment.
