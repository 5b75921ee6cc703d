# An attack that commanded NaN counted as tested

A model that tested odd attacks noted this. NaN commands nothing, but the node was recorded as driving its converter, and the run was `held` against an attack that never took place.

**Fix.** NaN now means what `None` does. A hijack that does nothing else leaves the run inconclusive.

**Test.** `test_a_command_that_is_no_number_tests_nothing`.
