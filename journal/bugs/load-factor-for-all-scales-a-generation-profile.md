# A `load_factor` for `all` scaled a generation profile

Found by a model that tested the fixes to the reading of tables. It did so only at a bus with no `generation_kw`.

**Cause.** Each profile decided by itself, from the bus table, which buses only generate. So it also spared a bus whose load came
from another profile.

**Fix.** That is decided once all profiles are read. The same tester saw that a `load` event erased such a profile at a bus that
starts at 0, as a multiple of nothing; there the generation is now kept apart.

**Test.** `test_a_factor_scales_a_generation_profile_only_by_name`,
`test_a_factor_for_all_scales_the_load_that_a_profile_gives_a_generating_bus`,
`test_a_load_event_does_not_erase_generation_that_starts_at_nothing` in `tests/scenario/test_plain_tables.py`.
