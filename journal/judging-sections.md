# Judging by section

## The problem

With a split allowed, the old judge compared shares across an open tie, averaged two sections' voltages so that opposite errors cancelled, and called a bus that was switched off unsafe.

## The choices

| choice | instead of | why |
|---|---|---|
| Sections come from the lines' states that the plant was given. | the controllers' view | That view is what is being judged. |
| Each assumption and exception has a column for each node. | one for the island, as in the prototype | There an overloaded section excused the others. A test now spoils the sound one. |
| One array for all sections, with a section's figure at its first node | a pass of the checks for each section | Only a column's first failure is put into words. With a pass each, the order of the passes would depend on where a chunk ends, and so would the verdict's text. |
| Dead means that the *scenario* leaves no source. | a low voltage, or no honest converter, as in the prototype | Controllers can cause those, by draining a battery, and so would earn their own excuse. |
| A blackout of the whole island stays unsafe. | one dead section | It was `broken` before, and nothing was switched off on purpose. |
| A dead bus keeps its upper limit. | no limits | A bus with generation and no converter can soar. |
| The quiet stays the island's, and the stir is each section's. | both the island's, as at first | A node across the tie still passes on readings, so its faults matter. Its loads do not, and one ship's thruster would have switched `agreement` off on both boards. |

An island that is not split has one column in each of these arrays, so it pays next to nothing.

`stale` had looked only at marks across rough links, since it could lay no other to lateness. The 200 rounds after a switching now count in the same way, under a clause of their own.

## Which breakers must be seen

My first assumption asked for a healthy majority of watchers at every breaker that bounds a section or has a false watcher. A second checker that knew no such assumption agreed on every promise of 500 fuzzed splits, but showed what that cost.
One broken contact in a meshed grid could leave all 18 nodes unjudged for a whole run, although no single breaker could part them. So the judge now opens and closes all breakers that are in doubt for a piece, and asks only whether that changes who is in the node's section.
