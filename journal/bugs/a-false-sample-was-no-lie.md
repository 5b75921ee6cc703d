# An attack that only falsified the sample had told no lie

A model that tested plug-ins took 0.4 off the share in the hook `sense`. The run was inconclusive, since the event "never sent a false value", or it listed no liar though neighbors had marked one.

A datagram counted as a lie only if it differed from the controller's own, and here the controller itself was misled.

The malware now notes whether `sense` changed the sample, and marks that round's datagrams with the event. The records compare them with a copy that has the true readings. The estimates that an unmisled controller would have sent are not known, so the copy keeps those that were sent.
Within `sense`, `round` and `sample` were those of the round before, and are now current.
The test is `test_a_false_sample_is_a_lie`.
