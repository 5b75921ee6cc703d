# With `verify --outside`, a gap of one round turned `broken` into `held`

A model that tested the verdict told the judge of a pause of one round, 100 rounds before a break of `agreement`.

Short gaps were dropped only from `faults.parquet`. Every fault that was told by hand ended the quiet for 200 rounds.

A told fault now counts only if a host would have recorded it, by its told length and without the slack. The verdict still lists it, as too slight to count.
The test is `test_what_no_host_would_record_as_a_fault_excuses_nothing` in `tests/judge/test_outside_faults.py`.
