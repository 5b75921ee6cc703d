# A liar that all its neighbors isolated was reported as out of reach

A model that tested the verdict hijacked a node during a cut. All three neighbors isolated it when the cut ended, and the verdict said that none was connected to it.

To keep cuts out of `isolation_rounds`, the judge dropped a neighbor that had isolated the liar unless it was in reach throughout. That also dropped it from the fate.

An honest neighbor that isolates a liar now always counts. Only `isolation_rounds` prefers those that stayed in reach, and takes the others if there are none.
The test is `test_a_liar_that_is_isolated_after_a_cut_was_in_reach` in `tests/judge/test_duties.py`.
