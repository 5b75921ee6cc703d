# Measuring loss within one host

A model that tested other machines dropped all UDP on one machine for 1 s. The verdict was `broken`, with no measured fault. Heartbeats and [the traces of datagrams](measuring-lost-datagrams.md) covered only the ways between hosts.

| option | why not, or why |
|---|---|
| Trace every link, as between hosts | That made logs 29 to 63% larger there, and most runs have no such fault. |
| The monitor sends heartbeats to itself | It misses a rule for one port. |
| Call a run inconclusive if `rounds.delivered` has a long gap | It sees no delay, and no loss of under a half, since datagrams come in bunches. |
| The launcher compares two counters for each link | A steady delay looks like one early burst of loss. A launcher that stalls cannot date anything. |
| Use the tape | It has what arrived, but not what left. |
| **Each controller puts a receipt of each round into a ring that is never logged** | Chosen. The launcher matches the two ends, and logs only a silence. |

A receipt has the slots to which a datagram left, and those from which none came of the sixth round before. The tape's stamp tells a datagram's true round.
A loss counts only if the sender ran the next round too, the receiver ran all six, and its socket dropped nothing. So neither slow code nor a flood can pass for the network.

The bounds are those between hosts, but for one: 11 losses in 20 rounds count as a row, because the scenario's own loss breaks up a true one. A link's stated delay is not taken off the 5 rounds.

## Tried

One island of 8 had 5% loss, a hijack, a load step and a crash. Each fault ran once in strict time, and once in time that waits. Loss came from nftables, and delay from a preloaded library, as the kernel here has no netem.

| fault | measured | broken |
|---|---|---|
| All UDP lost: for 3 s, to the end, or throughout | all 6 runs | none |
| 15, 30 or 60% lost | all 8 | none |
| One controller's port closed | all 4, at that node alone | none |
| Datagrams of over 400 bytes lost | both | none |
| 70 or 150 ms of delay | all 4 | none |
| 30 ms of delay, or no fault | none of 4 | none |

The runs in which nobody ever heard the liar were `held`, though its hijack had tested nothing. Such a run is now inconclusive.

## Cost

96 controllers at 5% loss took 79.6, 82.0 and 85.0 µs for a controller's round, against 89.5, 90.3 and 87.2 before, in turn on 4 cores of a busy machine. The two builds also differed by other work, so this shows only that the cost is small.
Each controller has one more ring, with one page of memory. A sound run logs nothing more.

## One rule, by the share

[Links at rest](links-at-rest.md) send a third as often, so 21 losses in 100 rounds took a real loss of about a half. On a calm ring of 12, nftables dropped 25% of all UDP for 3,000 rounds, and silences covered 4% of the links' rounds. At 35% they covered 48%.
I expected a false `broken` from that, and got none in five runs, two of them with brief lies and empty disks. A promise breaks first where nothing arrives for over 10 rounds, which the rule for a row had caught.

| option | why not, or why |
|---|---|
| Over a fifth of those sent in the last 100 rounds | That is 7 of 33 at rest, which a loss of 10% often has. Not built. |
| Weigh each datagram by the rounds that it stands for | The mean is right, but 4 of 5 lost at rest would be a silence. Not built. |
| **Add up the losses beyond a fifth. Over 8 are a silence, from where the sum began.** | Chosen. 11 in a row are just that, and a long stretch counts at any share over a fifth. |

A row at rest must still count by its rounds, since four lost beats already make a neighbor late. The same class now serves between hosts. There a round counts as a datagram, as no such link rests and the stored state has no count of arrivals. The hosts' heartbeats keep their own rule.

This is the part of 300,000 rounds that lay in a silence, on a model of one link with random loss:

| loss | at rest: before | after | in every round: before | after |
|---|---|---|---|---|
| 10% | 0.01% | 0.11% | 0.58% | 0 |
| 15% | 0.02% | 1.8% | 26% | 2.0% |
| 20% | 0.09% | 64% | 82% | 65% |
| 25% | 0.3% | 99% | 99% | 99% |
| 30% | 1.5% | 100% | 100% | 100% |
| 50% | 69% | 100% | 100% | 100% |

On the ring, silences now cover 97% of the rounds at a loss of 25%, and none at 10%. A busy link that still connects is excused less than it was. At first a silence ended with the sum's peak. That left out the last 12 rounds of a fault of 100, so it now ends with the last loss before the sum is back at 0.

A model that reviewed this found that the sum between hosts was full again after each loss within a silence, as the holes so far were kept as one row. So a silence hardly ended. On the model of one link, 100 rounds at a loss of 40% were followed by 4,800 at 10%, and the silence took 498 rounds in the median of 20 seeds. At 15% it took 2,957. The holes are now joined only where the sum is full, which gives 162 and 242.

A bound of a quarter was tried on a model of one link, over 100,000 datagrams. At a loss of 20% it cut the silences from 63% of the rounds to 6%, but at 25% from 99% to 65%, where a link no longer connects. That trades one false verdict for another, so it is not in.

**Left:** a real loss of up to a fifth is no fault, even where it comes on top of the scenario's own.
