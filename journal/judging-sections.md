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

## Two liars that outvote a watcher

A model that tested from outside saw `stale` break in 3 of 353 splits with a liar about a breaker, two of them with a false alarm. Its scenarios were not kept, so I drew my own, on 3 to 14 nodes with 1 to 3 liars.

| islands | runs | `stale` broke |
|---|---|---|
| that stayed inside the assumptions | 1,805 | 0 |
| that left them | 495 | about two in five |

Those that I traced were alike. Two liars contradict a healthy watcher, and they share a healthy neighbor, so they cannot both be compromised under `f = 1`. The watcher concludes that its own contact is broken and says so, and its neighbors mark it `faulty`.
The judge laid that mark to lateness or to the switching, which is false. It knew that far ends can mislead a node in this way, and not that watchers can.

The false alarms took a third campaign, in which liars are reinstated as their lie ends. The watcher's word is then still on its way in the first round inside the assumptions. `stale` allowed 10 rounds for that, and the count of false alarms did not.

The other mend was to let no vote make a node doubt its contact. Then a contact that sticks closed would never be `faulty`, as no current shows that fault. A test has both worlds. So the judge was mended, and one liar still excuses nothing.

Beside that, `watchers` had not counted a `byzantine` that signs false contacts, which `attack` draws.

After these mends, 1,300 of those drawn runs had no failure of `stale` and no false alarm.

That exception, `misled`, was at first wider than those two worlds: any compromised far end would do, even one whose voltage is true, if the island was outside the assumptions anywhere.
Now the judge asks what the node itself must: do more nodes tell false voltages or contacts against it than can all be compromised?

## The duty to name a feigned opening

The design asked that a lie about two lines which carry current be named. That cannot be kept: two far ends that share no neighbor may both be the liars.
Over `f` of the liar's own neighbors cannot all be, so the duty is theirs. It needs no current, only their contacts.

My first deadline was 50 rounds, as for a sensor, and 2 of 400 drawn runs missed it. A neighbor that was just reinstated has to wait for the liar's next reading, which can take 80 rounds. With 200, the duty was tested in 323 of those 1,300 runs, and the slowest took 72.
It binds only if the event pins `claim = "feign"`, as a drawn claim is not on record.
