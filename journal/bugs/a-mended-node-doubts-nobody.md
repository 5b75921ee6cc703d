# A mended node doubted nobody for 130 rounds

A model that tested the fixes gave the lead. A mended node is back on the board after 27 rounds, but signed no doubts while it was still `faulty`, since its fault may have caused them.
So a liar that it alone could help to name went unnamed for that long.

An unsound sample now drops the node's doubts, and it signs the later ones. The tests are `test_a_mended_node_doubts_a_liar_while_it_is_still_faulty`
and `test_a_mended_node_signs_no_doubt_that_its_own_fault_caused`.
