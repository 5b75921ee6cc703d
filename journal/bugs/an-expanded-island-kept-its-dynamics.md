# `converters.dynamics` did nothing to a loaded or expanded scenario

Found by a model that tested 8f5c3ec1. A sweep of that key gave the same figures for both values.

**Cause.** Each island was written with its own `dynamics`, even where it only repeated the default, and an island's key wins.

**Fix.** It is written only where it differs. A file that an earlier release expanded still has the key in each island.

**Test.** `test_a_loaded_scenario_follows_an_override_of_dynamics`.
