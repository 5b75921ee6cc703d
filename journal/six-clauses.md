# Six clauses of the law that stay

Deleting seven clauses of the law had mended 8 and broken 5 of 3,540 paired fuzz seeds, and six of them had shown no gain there. So each of the six was to go, if its own tests showed no need for it.

I switched each off alone at 40397af5, and ran tests/control and tests/attacks, without the transients and the tests on the wall clock. Each one is needed.

| clause | where | without it, these fail |
|---|---|---|
| News deepens a sag only slowly. | `Estimator._offset_step` | A majority's false mean breaks a promise. |
| A far end works the filter only off the limits. | `_temper_far_ends` | A broken sensor on the line to a plain bus leaves the grid unsafe. |
| What is beyond the filter's limit is in the estimate at once. | `_hasten_when_full` | Two steps of fixed power to nearly full load. |
| All rise when all are full. | `Overload` | Three sags last, two of them from the start-up. |
| A move counts for more after missed samples. | `_pace_the_pull` | True shares stay apart when the plant runs in one round of ten. |
| A share's move has a stride. | `wanted_move` | Two attacks by a majority, and stepped voltmeters beside converters at a limit. |

The fuzzer stays inside the assumptions and under 0.9 of the load, and its plant is never late. Most of these clauses are for what lies beyond that, so its silence was no evidence against them. I ran no attack search, as the tests had already decided.
