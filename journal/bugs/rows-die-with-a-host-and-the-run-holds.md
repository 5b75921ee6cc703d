# A run could lose a host's whole log, and still hold

It was a known issue. With both copies of a log gone, its nodes counted as crashed for rounds in which they had run, and the status could be 0.

A log that breaks off does not say whether the host died or its records did, but the other hosts heard its heartbeats. `gather` now lists in `run.json` the rounds that were heard, or lie in a hole, and are in no log.
The verdict names them, and the islands of that host are inconclusive.

No backup can have the instant before a failure, so the last 2 s are named but count as part of the crash. Without that allowance every destroyed host would leave a run inconclusive.
I first presumed a host alive until somebody saw it dead. That made a power loss on all hosts look like lost rows, so only a heartbeat that was heard counts.
A host that was cut off, and whose log never came, cannot be told from a dead one. It still counts as crashed, and leaves `judged`.

The tests are in `tests/runfolder/test_lost_rows.py`.

## The last moments stay lost (open)

`test_a_run_is_held_unless_a_promise_broke_as_its_host_failed` runs two worlds. In both, a host's launcher stalls in round 240 and the host dies in round 245. In one, a controller of that host isolates an honest neighbor in between. Nothing of those rounds has left the host, so both are `held`, and the second is expected to fail.

We tried allowing no last moments. Both worlds then gave 3, as would any run in which a host fails while it is heard.
That shows that some last moments are forced, and not that 2 s are. Time could wait in each round for a backup, which would leave one round, and stop every host that is cut off. That was not built. No isolation or break of these moments has been shown to anybody, since news waits for its backup.
