# Host 0's feed lacks the news of a late log, and some planned faults

Models that tested several hosts saw both in random runs. The verdict and the tables are right.

## A log that comes after the first verdict

Host 0 tells what the logs have just before its first verdict. A host that it had given up can still send its log while the others' are collected. The run is then judged again, and the tables have isolations and marks that the feed lacks.

**Tried.** The launcher read the outlines of all logs once more after collecting them, and told what was new. That passed the test below. I did not keep it: every run on several hosts would read all outlines once more, an error there would come before the tables, and a stand-in gathers another folder.
The news should come from the gathering that makes the tables, but the launcher, which knows what it has told, has ended by then.

The xfail is `test_host_0_tells_the_isolations_of_a_log_that_came_after_its_first_verdict`.

## A planned fault whose plant's host is away for good

Only the host of an island's plant tells its planned faults, so that each has one line. With `--spread`, another host carries out a crash of its own node all the same. If the plant's host runs no more rounds, nobody tells it.

**Weighed, and not built.** If each host told the faults that it carries out, a cut would have a line from each end, and the `host` of a line would change its meaning.

The xfail is `test_a_planned_fault_is_told_although_the_host_of_its_plant_is_gone`.

## Mended since

The launcher reads the outlines again only if it holds segments that the first verdict lacked, so an ordinary run pays nothing. An error there is left to the gathering.
Before the verdict, host 0 also tells the planned faults that hit the nodes of hosts which ran to the end, if their plant's host did not. The line names the plant's host, as any other does. Both tests pass.
