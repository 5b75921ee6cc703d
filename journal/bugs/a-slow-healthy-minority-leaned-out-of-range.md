# On robust links, a healthy minority along a slow path leaned out of `range`

Found by a model that attacked the controller: 23 healthy nodes on links 50 ms slow, beside 25 liars. An estimate was 0.016 outside.

**Cause.** The far readings ran out, so the survey's ends crossed, and the node leaned toward nominal as if a healthy node were down. Only a healthy majority could contradict that, and robust links promise none.

**Fix.** If a missing node is a member of this node's piece, and at least `k` links away, then `k` members are on the board. So the lean stops at the `k`th voltage from that end. After a long silence `k` is 15, so smaller islands then lean as before.
This does not go by how late other readings come, which liars with shortcuts could choose.

**Failed first.** I took that bound from the newest board, and the crossed ends from the last survey. When the far reading came back between two surveys, nothing bounded the lean.

**Cost.** Where a healthy node is truly down and 15 others contradict the compromise, voltage estimates can stay apart.

**Test.** `test_nor_do_they_if_the_healthy_lie_along_a_path_too_slow_for_their_readings` in `tests/attacks/test_attack_range.py`.
