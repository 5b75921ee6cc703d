# `check` missed a peak that no single load had on its own

Found by a model that tested the tools. It printed a peak of 0.70 and "inside the assumptions" for a site whose two loads together
reached 1.15.

**Cause.** Only the rounds in which some series had its own extreme were looked at. The margins and the refusal of an impossible
load shared that.

**Fix.** All three go through every round in which anything changes. `stages` in the JSON keeps the first, those of events and
those with an extreme.

**Test.** `test_a_peak_that_no_single_load_has_is_found` in `tests/tools/check/test_check_agrees.py`. Beside it, 32 seeded sites with
profiles, limits and events hold the peak and the departures equal to the judge's.

**Cost.** Two load flows for each row of a profile. A joint peak that collapses the grid is now refused before the run, as any
other is.
