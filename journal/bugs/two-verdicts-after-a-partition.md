# One run was both `held` and `broken`

Host 0 was cut off from two other hosts before the end, and stayed so. It gave a verdict, and so did the host that stood in for it. Each counted the other side as crashed. So a promise that broke after the cut was `broken` on one side, and `held` on the other.

No rule gives both sides a full verdict. To the stand-in, a host 0 that is cut off looks like a dead one, and to host 0 the others look dead too.

| option | why not |
|---|---|
| Host 0 needs a majority for `held` | The stand-in still says `held` if the promise broke on host 0. |
| Host 0 needs a majority for any verdict | It would withhold a proven `broken`, and leave a wrong `held` as the only verdict. |
| No folder without host 0's end is ever `held` | A run whose host 0 is really lost could never be settled. |
| **Whoever lacks the end of a log says `held` only if no other can give a verdict** | Chosen. |

A stand-in can never know that. Host 0 knows it once over half of all hosts have voted for it, since a stand-in needs as many, and a host votes for only one side. Half was enough [at first](a-replaced-machine-still-spoke-for-its-host.md).
Counting the hosts that answer was not enough: a host that came back while host 0 made the tables could count the same ones again.
Host 0 asks for votes only if it lacks an end. So in a run without a lost host, another can still stand in if host 0 dies while it collects.

A host that leaves, and hands its log to host 0, leaves its vote there too. It has that back once it has rejoined and reached host 0 before the end. At first that had to happen while it joined, so some runs had no stand-in.

`run.json` records this as `contested`, so `verify` agrees. The price is that a run whose host 0 died for good is inconclusive until you `gather` it, unless a promise broke.

The tests are in `tests/runfolder/test_one_verdict.py`.
