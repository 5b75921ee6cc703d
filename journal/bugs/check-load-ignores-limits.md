# `check` said that a site was inside the assumptions when its PV was dark

Found by a model that tested the tools. 39 kW on the 40 that could be given passed. Where limits left too little, it blamed the
lines. It also missed `minority` across slow or lossy links.

**Cause.** `check` had its own copy of each assumption, and divided the load by all ratings.

**Fix.** The copies are gone. `check` asks the judge's `Loads` for `load`, and builds the judge's `Setting` from the events as
they are written for the rest. Limits are blamed if a steady state exists without them.

**Test.** `test_the_load_is_set_against_the_converters_limits` in `tests/tools/check/test_check_agrees.py`.
