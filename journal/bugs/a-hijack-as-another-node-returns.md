# A hijack just as another node returned drew a voltage estimate out of `range`

**Open.** It is mended for a node that was cut off. The fuzzer and two reviews found it; [the earlier entry](../range-and-strides.md) has the cause and two waits of 130 rounds that failed.

The widening toward nominal now counts only as far as it has stood for one flood, 50 rounds. A node that was cut off has a reading ready, which reaches every board in that time.
The new gains had broken the kept attack with a cut, which had held only by its timing. It now holds by this rule, and so does the fuzzer's seed.
Of 61 marginal scenarios, voltage estimates parted in 4 with the wait and in 1 without. I kept it, as `range` comes first.
A model that tested the change then parted them with noisy voltmeters alone, since the wait narrowed the range but not the eased interval that all nodes share. Both now wait: `test_noisy_voltmeters_in_two_halves`.

A node whose sensor was mended doubts itself for 130 rounds more, and a restarted one may not sign for 108. For those the wait is too short, and the signed word that a node is back is still not built.
The expected failure is `test_a_node_that_returns_as_another_is_hijacked_keeps_the_voltage_in_range[sensor]`.
