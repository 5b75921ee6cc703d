# A GraphML key's default was ignored

Found by a model that tested the reading of tables. Edges that took a weight of 0 from their key were links.

**Cause.** Only an element's own `data` was read.

**Fix.** The keys' defaults lie under each element's data.

**Test.** `test_an_edge_that_a_graphml_key_s_default_puts_out_is_no_link` in `tests/scenario/test_misread_tables.py`.
