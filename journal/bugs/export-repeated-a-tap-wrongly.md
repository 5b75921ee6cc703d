# `export` added a tap twice on a liar's link, and two taps in the wrong order

Found by a tester, a model, whose policy recorded what it received. 0.4.0 has both. In `carried`, a hijacked node's intercepted link was off by the tap's whole size. Two taps that began together, one of them a `scale`, were 0.1 off.

**Cause.** No table records what a man in the middle adds, so `export` works it out again. But a row of `claims` is taken from the datagram as it left, with his change in it. And of taps that begin together, a node applies the one with the highest number first.

**Fix.** The taps are added to the honest values, in the node's order, and the claims are then laid over them. The node is unchanged, so stored runs export rightly too.

**Test.** `test_so_did_one_with_several_attacks`.
