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
