# What a calm round still waited for

This continues [pages, not lines](pages-not-lines.md). The aim was half of `a3b90305`'s CPU. **It is missed by far: these changes take about 2% off a round at rest, and 5% off the first 140 rounds.**

## The account, and the limits

One profile of a squall of 202 at rest, on 4 cores of a quiet Zen 5, with the stores in memory. Figures are µs for a controller's round, before the changes.

| part | measured | limit | how the limit is counted |
|---|---|---|---|
| kernel: send, receive, and the sleep with its return | 22, 8, 16 | the same | The C floor makes these calls too. |
| the prefetch | 9 | 3 | So long takes a C program for as many adjacent lines. |
| compiled Python and the libraries beneath it | 32 | 6 | The same round, warm, on the virtual engine. |
| signatures and tags | 7 | 5 | By estimate, from a warm check of 6.5 µs. |
| all other threads and processes | 5 | | |
| all | 99 | 65 | |

**So half is under the limit, while each link carries a datagram in each round.** The kernel alone has 46%. All that is ours to take is 26 µs of cold code and data, and no line of it has over 0.6.

`perf` could not unwind through the interpreter, so I scanned each sample's stack for the nearest compiled caller, and mapped the hottest addresses to the generated C.
The tape and the receipts, both newer than that commit, had 3.4 µs.

## What each change gained

Fleets of 50 ran side by side on two cores, one for each build, and the figure is the median of seven such runs. Two fleets of one build differ by 1% in that median, and by 5% in one run.

| change | at rest |
|---|---|
| The walk now finds each message's quotes, the incoming message and the check of contacts. `acyclic` had hidden the first two from `gc.get_referents`. The ends of four rings are fetched, as the receipts had pushed the tape's out of two. | 0.99 |
| With that: five conditional expressions no longer box an integer, and one of them made an object in each round. A commit builds no named tuple in the interpreter, and looks up no `pack`. | 0.97 |
| All, with [the records](records-in-the-peak.md) and [the ranks](large-islands.md) | 0.98, 0.99 |

On an idle machine with 1,000 controllers, three runs each in turn, a controller's calm round went from 96, 91 and 82 µs to 89, 88 and 86.
The whole squall on 12 full cores cost 107, 115 and 115 before, and 123, 123 and 110 after. Side by side I found no such loss, but those three runs do not rule it out.

## Not built

- **A quiet link sends every second round.** A prototype saved 11 to 16% at rest, and it is the only lever of that size. But at 20% loss, 17 silent rounds then need 9 losses in a row in place of 17.
  By arithmetic that is one false `stale` in two million rounds of a link, and a large run has more. It needs a way to notice loss and fall back, and the trials to show that.
- **Receipts in batches.** They cost 1.3 µs, a third of it the look at the socket's drops after a loss. A kill would lose the batch.
- **Fewer page faults.** A controller takes five in 300 calm rounds, most of them in the `malloc` of a signature.

## Against `a3b90305`

`5f139b41` took turns with it on the seeds 60210 to 60212. The host took cores away during the first two pairs, so only the third is quiet. The floor cost 41 to 53 µs.

| µs for a controller's round | `a3b90305` | `5f139b41` | target |
|---|---|---|---|
| the squall on 12 cores, strict | 119, 109, 109 | 127, 115, 117 | 0.55 of it |
| % of its rounds missed | 7.6, 1.5, 2.1 | 7.1, 3.6, 3.5 | |
| of those, conclusive | 2 | 1 | |
| the same on 8 cores, never conclusive | 152, 115, 101 | 97, 155, 105 | |
| % of its rounds missed | 49, 29, 20 | 17, 49, 23 | 0.5 |
| the surge's first 1,100 rounds on 16 cores | 123, 129, 103 | 115, 126, 110 | 0.7 of it |
| the controllers' own processes at rest | 102, 106, 81 | 83, 108, 91 | |
| the attack's first 20 rounds, over that | 1.71, 1.87, 1.82 | 1.83, 1.68, 1.66 | 1.3 |
| 500 with the built-in policy, strict | 101, 150, 99 | 99, 115, 107 | |
| the same with an empty subclass | 308, 309, 291 | 181, 218, 194 | 1.3 of the row above |
| virtual islands of 16 | 8.5, 10.9, 8.1 | 7.0, 9.0, 8.5 | |
| virtual islands of 256 | 48, 48, 36 | 34, 48, 39 | twice the row above |

**So the squall still costs 6 to 7% more than before the tape, the receipts and sections,** and only a user's policy has gained for sure. I did not profile the launcher's part of that, which takes the tape and matches the receipts.
