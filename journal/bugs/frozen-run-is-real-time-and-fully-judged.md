# A run whose controllers stood still for 86% of it was "judged in 100%" and "live in real time"

A model that tested live runs stopped the process group in round 100, until after the end.

`judged` took off only dead nodes, though the checks also skip frozen ones. Rounds under a measured fault are not due, so none counted as missed.

`judged` now takes off every node that a measured fault keeps from running. Rounds in which that holds for a whole island count against `real_time`.
`missed_round_fraction` is as before. The test is `test_rounds_in_which_controllers_were_frozen_are_not_judged` in `tests/judge/test_stopped_runs.py`.
