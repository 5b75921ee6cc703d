# Feeders with no fault had voltage estimates apart, and were called `held`

A model that checked [the rule that let `range` win](../range-wins.md) found it, before any release: 43 of 396 feeders, trees and rings with at most one event.

A node followed the others beyond nominal only where its links vouched for them, and a chain of links vouches for nothing. The judge's exception `unvouched` then excused the gap.

The rule and the exception are both gone. None of 1,166 such islands now has its voltage estimates apart, where 2 had before the rule. The cost is that [liars that are down](liars-that-are-down-make-a-majority.md) can again break `range`.
I first undid only the part about links, and then tried to mend the wait that was left. Each form still parted some island with no fault.

The tests are the kept cases `a-tree-with-uneven-voltages` and `a-median-voltage-that-moves-late`, and four older ones that had needed the exception.
