# What the judge excuses

The latest list is in [Reading the promises against the judge](judge-audit.md).
The rules on `safe`, quiet, stalls and lapses have since changed: see [A verdict that cannot hide harm](verdict-and-harm.md).

About 18% of fuzz seeds left an assumption for a time, and nobody knew how much that hid. We recorded
seeds 700000 to 700599 with the controller of c892c94, and judged the same folders before and after
47c18cf. The shares are of all node-rounds; those before are from the first 495 seeds.

| assumption | seeds, before | excused before | seeds, after | excused after |
|---|---|---|---|---|
| `outnumbered` | 18% | range 1.1%, agreement 0.7% | 10% | range 0.5% |
| `disk` | 9% | safe 6.7%, the grid 4.0% | 9% | safe 0.5%, the grid 0.3% |

The 18% were all `outnumbered`, but `disk` hid more, because it excused the whole island.

For each excuse we asked for two runs that a controller cannot tell apart, and in which the promises
demand opposite things. Where there was none, the excuse went.

| clause | what was possible after all | new failures in 600 seeds |
|---|---|---|
| range of a hidden piece | The partition that the liars imitate need not agree for 200 rounds. | 2 |
| a frozen setpoint | The other converters can make up for it. | 1 |
| a forgery of under 50 rounds | It can be suspected at first sight. | 5 |
| `suspect` on a silent link | Doubt need grow only with new messages. | 6 |
| coarse sensors | Gain errors are fixed, so a change shows. | 0, but 2 of 12 direct trials |
| long spikes | A neighbor that does not hear this node can still be used. | 0, but 24 of 24 runs with spikes of 20 rounds |

We also tried not counting an isolated liar as a possible cause of suspicion. Its one new failure (seed
700297) was a suspicion on a working link after a cut, which promise 4 does not forbid, so we dropped it.

## No excuse beyond the promises' own words

Three excuses were left that the promises do not grant: `outnumbered`, `sensors`, and some rounds
`degraded` in long spikes. Each had its two runs that no controller can tell apart. But a verdict of
`held` on records that break the words misleads whoever checks them, however good the reason.

To learn what they were worth, `tests/outside`, which knows none of them, checked fuzz seeds 3000000 to
3001199 with the controller of 923bc24.

| excuse | seeds where the judge said `held` and the words were broken |
|---|---|
| `outnumbered` | 0, though the verdict listed it in 102 |
| `sensors` | 0 |
| long spikes | 1 |

So they cost a module and a page of the manual, and changed one verdict. They went, and such a run is now
`broken`. The same comparison showed that `uncaught` left out a liar that stopped before its deadline, or
whose lies were lost. It counts them now.

Two readings stay. A lie that a spike holds up beyond the deadline is due in the round after it
arrives (2 of these seeds), since until then it cannot be told from a lost one. And a controller without a
link need not set its grid right, since promise 3 forbids it to move.
