# Voltage estimates part in two fuzzed runs that held before

**Open** in part. A model that fuzzed its own changes to the controller found `generate(25700012)` and `generate_wide(25800249)`, among 500 runs.

In both, three nodes' readings come 100 or 120 rounds late, by slow links or by malice. So one of them had always just run out, and counted as a healthy node that might only be late. No estimate could then go toward nominal.
But the nearest majority of an island of 17 is within 8 links, and none of it is that late. [One rule](../range-wins.md#missing-readings) now says so, in place of three. That mends the second run, the kept case `late-liars-keep-somebody-overdue`.

The first still parts, by just over 0.005 where it was 0.009. The late nodes put the board's median off nominal, and the nodes on the other side cannot always follow it there.
The others could stay with them if they left the late nodes out of the count. But a reading that a neighbor hands over after a cut looks just as late, and leaving that out would break `range`.
Letting each node count for what it last said, even while it is off the board, did not help. The expected failure is the kept case of this name.
