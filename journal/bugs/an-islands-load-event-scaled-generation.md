# A `load` event for a whole island scaled `generation_kw`

Found by a model that held the plant against the manual's equations. A roof of 20 kW gave 40.

**Cause.** At a bus with no positive load, the generation became a negative load, and nothing recorded that.

**Fix.** A negative load now counts as a load, so generation stays apart from it. A bus that only generates is marked `only_generates`, and events for a whole island leave it out, in a file or injected.
A model that tested the fix added a profile for `all` to an expanded scenario, which still scaled such a bus. Profiles now read the mark too.

**Rejected.** Never scaling generation would delete most of `generation.py`. But the manual lets an event that names such a bus stand for a cloud, and that has no other reading.

**Cost.** One new key in a resolved scenario. Older folders lack it, and mean what they meant.

**Test.** `tests/scenario/test_plain_tables.py::test_a_load_event_for_a_whole_island_scales_no_generation`.
