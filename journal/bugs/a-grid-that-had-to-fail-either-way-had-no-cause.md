# A grid that had to fail either way had no cause

This was a known issue. The best case looks up and down in turn, so it missed a grid that must be too high at one bus to be high enough at another.

The limits are now also written as linear inequalities, each a little wider than the true one. A least-squares fit looks for a sum of them that is absurd, and that sum is checked by itself. So a fit that fails can only miss a cause. SciPy would solve this in one call, but it is no dependency of gridsieve. The tests use it as the independent solver, on 60 drawn grids.

My first form also cleared a swell in an overloaded grid, which an older test caught. The proof now counts only if the best case passes both ways.

It runs only for unsafe rounds without another cause, in which equal shares come near a limit. It needs true resistances, so a rig or a user's plant with a `line_error` gets no such cause.

The tests are in tests/judge/test_best_case.py.
