# `compare` found no difference between a grid of 750 V and one of 380 V

A model that tested the tools compared two folders with the same buses. Per-unit differences were multiplied by the first run's bases.

Each run is now put into volts and amperes by its own bases, and a note names the parts of the scenario that differ. Refusing such folders would have
refused two seeds of one generated island, which the manual allows. The test is `test_each_run_is_read_in_its_own_units` in
`tests/tools/report/test_compare.py`.
