# A `load` event still erased a generation profile if the bus had a `load_factor`

Found by a model that tested the tables.

**Cause.** For the factor to scale it, the generation is kept as a negative load. The event then set a multiple of the starting 0.

**Fix.** Such a bus is left out of the event. An event that names nothing else is refused. A later tester saw that a `scale` of 0 had been taken for none, and so still erased it.

**Ruled out.** The same tester saw a load profile replace a negative `load_kw`, and `all` scale it. That key is the bus's load, and every release has read it so.
The manual said otherwise, and was mended. `generation_kw` is what stays apart.

**Test.** `tests/scenario/test_plain_tables.py::test_a_load_event_leaves_a_generation_profile_and_its_factor_alone`.
