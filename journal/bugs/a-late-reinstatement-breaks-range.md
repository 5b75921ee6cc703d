# A reinstatement that reaches some hosts late breaks `range`

Found by the model that tested [the mend for an older sample](a-reinstated-nodes-older-sample-broke-range.md). Two of four hosts were cut off as a `reinstate` was injected. The former liar had the order at once, and built its estimate from its own sound readings while its load fell. The run was `broken` in 4 of 4 tries. 0.4.0 does the same, and so does the outside check.

**Cause.** The judge counts the node as healthy only from the round in which the last node had the order, so its readings of the rounds before back nothing.

**What failed.** I counted sound readings from the order's own round on. The test then passed. But so did a spoiled run in which another node's estimate had only such a reading behind it, and the order may not have reached the liar by then. `events` has only the last node's round. A right mend needs the round in which the node itself had the order.

**Open.** `test_a_node_may_report_what_it_sensed_while_its_reinstatement_was_late_elsewhere`.

**Mended since.** The gathering knows that round, and now records it as a `silence` with the detail `had order`. The judge counts the node's sound readings from then on. `test_a_node_may_report_what_it_sensed_while_its_order_was_late_elsewhere` also has a reading from before that round, which still backs nothing. The outside check was not changed.
