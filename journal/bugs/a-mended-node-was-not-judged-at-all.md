# For 60 rounds after its sensor was mended, a node could report anything

The judge's own audit had listed this allowance as not shown to be forced. Its reason is that a fault which the node has not noticed reads like the truth. That excuses following the node's own readings, and nothing else.

`range` now judges such a node, against a range that also has what it sensed itself. I first listed such estimates as excused failures, which no earlier release did, and which a kept case of the fuzzer forbids. The figure `excursion` still leaves those rounds out, so it stays comparable with older runs.
None of 400 fuzzed runs changed, and none did without any exception.

The test is `test_a_mended_node_may_follow_only_what_its_sensor_read`.
