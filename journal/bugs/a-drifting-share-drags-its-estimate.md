# A share that drifted far from the aim dragged its estimate along

The wide fuzzer found it. An estimate's input stays near its node's own share plus the gap that the board shows. That gap is as old as the readings, so a node that had drifted since was clipped, and its neighbors were not.

The input may now also lie near the share plus a running mean of its own gap to the aim. Only a sudden gap is clipped, as was meant. The test is `test_only_a_sudden_move_of_its_own_share_clips_a_nodes_input`.

The kept case of this name then held. It has since become an expected failure for another reason: its group has too few links to vouch for the others' share.
