# A host that rejoined just after a `stop` put off the run's end

A model that tested several hosts gave `stop` while a host of a lagging cell was starting. `stop` named round 739, and two hosts ended there. The third began in round 819, and ran on alone. The verdict had 819 rounds, counted the other two as lost, and was inconclusive. 0.4.0 did not do this.

**Cause.** No stop takes back a round that a host had reached when the order was given. The gathering took a start that had not begun by then to be in its first round already.

**Fix.** Such a start had got nowhere. Its rounds count only as far as the end that the others heard confirmed. Its host still runs them, and shows nothing of them.

**What failed.** I first set only its position to 0. The script then failed at another delay: the new start had heard the order before it was due, and so logged its own end as confirmed.
Leaving that start out altogether would take back the end that `stop` names, if the order is given on that very host.

**Test.** `test_a_host_that_began_only_after_the_order_had_got_nowhere_by_then`.

## If the late host is host 0, or host 0 is down

A model that checked the release gave `stop` 0.7 s after host 0 was started again. The run ended in round 967, not 868, and the host that had obeyed was `lost` from 868. 0.4.0 does the same.

**Cause.** A host kept the confirmed end only if that was over 10 rounds ahead of it. Else it ran until the round of the wall clock, which in a lagging cell is far away. The gathering then counted it as having gone on, and one against one is no stop.

**Fix.** A start whose first round has not begun keeps the confirmed end however near that is, and runs no round if it has passed. The tester's script ended where `stop` said at all of its eight delays. Before, two of three ran on, by 79 and 101 rounds.
Those extra rounds had also made an island count as tested whose host was away for most of the run. Such a run is now inconclusive, as it was at the neighboring delays.

**Weighed.** The gathering could leave a late start out of the count. But a host 0 that rejoined behind a cut, and ran for long after a stop that had failed, logs the same, and its rounds must count. Not running a round takes none back.

**Test.** `test_a_host_that_has_not_begun_runs_no_round_after_the_confirmed_end`.

**Open** if the late host hears of the stop only after it has begun, as behind a cut. The xfail is `test_nor_had_host_0`.

A host that obeyed is no longer said to be killed, or its records gone. Its fault has the detail `ended`, and over 2 s of it leave the run inconclusive.
