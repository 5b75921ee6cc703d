# An open-ended run "stopped after 689 of 4001 rounds"

A model that tested 0.4.0 killed an open-ended run and gathered it. The verdict cited a length that nobody had asked for.

The folder's scenario is made long enough for its last event, here one of round 4,000, and is no longer open-ended. The judge took that length for the plan. Now `run.json` says that the run was `open_ended`.

The tester also doubted the status, 3. I first took it for the same bug, but a killed run with no late event gives 3 too. Nobody stopped it, and its last rounds may be in no log, so that stays. The manual now says so.

The test is `test_a_killed_open_ended_run_had_no_planned_length`. `rounds` in `summary.json` is still that of the folder's scenario.
