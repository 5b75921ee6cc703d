# `compare` found no harm in a stepped run

A model that tested it was told that no voltage differs, though its agent had moved one by 5.6 V.

**Cause.** The attacked side was run again, without any action.

**Fix.** The stored run stands if its agents were liars. Otherwise no twin can be made, and it is refused.

**Test.** `test_its_comparison_has_what_the_liar_did_and_a_detectors_is_refused`.
