# An unsafe grid was `inconclusive` if a plug-in had failed earlier on another island

A model that tested the verdict overloaded one island while a plug-in raised on another. The verdict listed 15 incidents that break `safe`, and exited with 3.

The run's one `failed_round` struck out every later failure on every island, bar false isolations. Skipping over 5% of the rounds did the like for all islands at once.

In a virtual run an error only ends the run, so it now strikes out nothing. In a live run it leaves an unsafe grid, and a false, unsynced or lost isolation, `broken`, as the manual says.
The 5% is taken for each island. The tests are `test_an_error_on_one_virtual_island_explains_nothing_on_another` and the next in `tests/judge/test_stopped_runs.py`.
An older test had asserted the wrong rule, and now asserts the manual's.
