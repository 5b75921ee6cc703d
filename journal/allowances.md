# Allowances, narrowed by recorded facts

[An earlier entry](bugs/allowances-that-hide-a-flaw.md) removed each allowance whole, and the stock controller then failed. Each had been granted wherever its reason *could* apply. The records often say whether it *did*.

| allowance | now only if | the flaw that is now found |
|---|---|---|
| A mended node's range has its own readings. | It did not say `sensor_fault` as it took them. | `keeps_a_broken_reading` |
| `faulty` beside a compromised node is not laid to lateness. | The marked node was not `ok`. I first asked for `sensor_fault`, which `joining` hides. The verdict lists it as `misled`. | `blames_a_delay_beside_liars` |
| A live neighbor has 20 more rounds to hear of an isolation. | It is on another host, or one of the two skipped them. | `hands_nothing_back` |
| A mark across a perfect link is not laid to lateness. | Both ends are on one host, and the marked node skipped no round. I first counted every link of a live run, which made the two engines differ for no reason. | `blames_a_delay_too_small_to_measure` |
| A commit's value is not checked after a pause or on a slow disk. | Rows are lost. Otherwise it must be a setpoint from since the commit before. | a wrong commit at a node that is mostly paused |
| `hold` waits for a slow disk. | Three syncs have not yet passed. | a node that gives up after a refused write |

The stock controller then ran 1,400 seeds of the draws in `experiments/stricter_judges.py` that aim at these, judged by both judges. One broke anew, at a joining meter, which led to the second row's present form.

The others are deadlines and assumptions of the promises as stated, and any deadline hides a smaller delay. For each, a test now finds the figure or the assumption in the verdict that shows it.

## Where two worlds leave the same records

| the two worlds | the verdict |
|---|---|
| Estimates are 0.0049999 or 0.0050001 apart. | By the rounded records, with a note. I first made it inconclusive. That hit 1 of 600 fuzzed runs, but a fleet or a study has many islands, and whole studies failed for it. |
| In a folder of 0.3.0, the network lost a brief lie between two hosts, or the controller ignored it. | Inconclusive. It was `broken` for both. |
| A policy's slow code filled its own socket as a brief lie came, or its process stalled. | Inconclusive, if that node's code ever overran a round. It was `held` for both. |
| A policy hung just before its node was killed, or did not. | `held`, with a note. Status 3 would take the verdict from every run of a user's policy in which a host fails. |
| A node restarts on an older commit, or on a write that was out and has the same value. | `held`. The value is within 0.000004 of a setpoint that it may restart on. |

At the run's end, the store's own date tells those last two apart. A fuzzed run had broken `durable` there, with "its store has the setpoint 1.023524, not 1.023524".
