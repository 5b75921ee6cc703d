# A load profile that was 0 throughout the run erased the generation of its bus

Found by a model that tested the fixes to the reading of tables. The length of the run could so change the load of round 0.

**Cause.** Load and generation were kept apart only if a value within the run was above 0.

**Fix.** The whole column decides. Only one that is negative and never positive stands for the generation.

**Test.** `test_a_load_of_nothing_leaves_the_generation` in `tests/scenario/test_plain_tables.py`.
