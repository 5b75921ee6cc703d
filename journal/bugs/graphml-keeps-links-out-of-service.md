# A GraphML link with `in_service = False` was kept

Found by a model that tested the command line. `check` said that an island could not be split, though one hijack split it.

**Cause.** Only tables knew the words for a state.

**Fix.** Tables and graphs share them, in `scenario/service.py`.

**Test.** `test_an_edge_that_a_graphml_key_s_default_puts_out_is_no_link` in `tests/scenario/test_misread_tables.py`.
