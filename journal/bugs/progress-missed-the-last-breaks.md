# `progress.broken` was never called for a break in a run's last rounds

A model that tested the Python API broke three promises in round 250 of a live run of 400. Its alarm stayed silent.

Only the judge that follows the run led to the call, and that is some hundred rounds behind. The feed made up for this from the verdict, but `api.run` did not.

Both now take the verdict's breaks from `Verdict.breaks`, and `run` tells those that were not yet announced. A verdict lists only a few violations, so for further islands the round given is the run's end.
The test is `test_progress_hears_once_of_each_break_however_late_it_is`.
