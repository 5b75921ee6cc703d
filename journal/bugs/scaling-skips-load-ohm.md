# `scaling` left a resistive load as it was

Found by a model that tested the reading of tables. 20 kW at a scaling of 0.5 stayed 20 kW.

**Cause.** Only power and current were multiplied.

**Fix.** The resistance is divided by it, and a scaling of 0 is no load. A column of scalings in percent is refused.

**Test.** `test_scaling_is_for_every_kind_of_load` in `tests/scenario/test_misread_tables.py`.
