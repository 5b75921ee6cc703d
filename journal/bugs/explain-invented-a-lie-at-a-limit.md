# `explain` told of a lie that was never told

Found by a model that tested 8f5c3ec1. It called the asked share of a converter at its limit a lie.

**Cause.** A claim was held against the sensor's reading of the same round.

**Fix.** It is held against what the honest controller sends: its newest sample, and at a limit its asked share.

**Test.** tests/tools/test_figures_agree.py, `test_an_asked_share_is_no_lie`.
