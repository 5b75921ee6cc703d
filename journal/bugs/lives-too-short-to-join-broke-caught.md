# Lives that were too short to join added up, and broke `caught`

Found by a model that tested the clocks that add up. With a node that lived 1 or 2 rounds in 10, the stock controller missed the deadlines for trust and for a broken sensor.

**Cause.** Two nodes counted as in touch from the first round in which both ran. But one that joins offers no values and judges none.

**Fix.** `Chunk.in_touch` needs both to have joined.

**Test.** `test_lives_that_are_too_short_to_join_do_not_add_up`.
