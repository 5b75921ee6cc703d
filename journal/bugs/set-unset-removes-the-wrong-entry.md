# Two `--set event.N=unset` removed an event that was not named

Found by a model that tested the command line. A hijack was removed in place of a pause, and the run held.

**Cause.** Each removal renumbered the list for the next.

**Fix.** A removed entry keeps its place until all overrides are applied.

**Test.** `test_every_number_means_the_file_s_own_entry` in `tests/scenario/test_overrides.py`.
