# Voltmeters with steps of nearly 2% parted the voltage estimates

A model that tested the judge found it: steps of 7 V at 380 V, with no fault. The mean rests at the edge between two steps, and each node's readings flip in other rounds.

The true voltage hardly moved. But a node took its own flip for a move of the whole island, since its running mean could not leave what its last six readings spanned.
A reading now stands for its whole step, and the mean takes the point of that step which is nearest to what the node's own moves predict.

On eight islands the estimates were up to 0.0069 apart, and are now 0.0031. I did not try a dead band in the voltage loop: only the edge of a step is known exactly, so the mean should rest there.

With steps of 3% they were up to 0.017 apart, and then 0.0058. One flip then moves the board's mean by 0.005 on six nodes, and reaches them in different rounds.
A second model eased a change of the mean's offset more slowly, as far as one flip could explain it. On six seeds of the test's islands the estimates were 0.0048 to 0.0075 apart.
At 0.7 of the pace they were 0.0053 to 0.0064, and at half of it 0.0053 to 0.0082. That mends none, so it is not kept.

[Easing the common voltages more slowly](a-wide-island-agrees-late-when-news-is-slow.md) mended most of that. One of the first 12 seeds still failed before it, and none does.
A model that tested this found that the estimates as sent were within 0.0015 all along, so the cause was the report's clip and not the board's mean. It is still **open** for 1 of 50 further seeds, against 2 before; seed 37 is the expected failure.

The tests are the kept case of this name, and `test_voltmeters_with_steps_of_three_percent`.
