# A class failed live if it called a cached helper, and could not be assigned to a `Scenario`

Found by a model that tested the clients and connectors afresh. The first died in the controllers with an `AttributeError`, the second at once.

**Cause.** `functools.cache` pickles by name, which means nothing in another `__main__`. A scenario had a second, poorer conversion of Python's
values.

**Fix.** A cached function is copied and wrapped anew. One conversion serves both.

**Test.** `tests/firmware/test_plug_in_code.py`: `test_a_cells_cached_helper_reaches_a_live_run`, `test_a_class_may_be_assigned_to_a_scenario`.
