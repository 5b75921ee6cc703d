# A host that got SIGTERM lost its log, its rounds or its isolations

A model that tested runs as a scheduler ends them found three forms. The tests are in `tests/engine/cluster/test_draining.py`.

| it showed as | cause | mend |
|---|---|---|
| Hosts whose rounds were over exited without handing over their logs, and an island was lost with their disks. | Only a host that was still running took the way of leaving. | One that stands by takes it too. |
| A slow host that was restarted at once ran no more rounds, and the run was `held`. | While it left, it told host 0 that its rounds were over. It showed in only some runs, so the test slows the leaving. | A host that is cut short tells no round. |
| The replacement trusted the liar that the island had isolated. | The last segment has the stores, and a rejoin read only the plants' rows from it. | It writes those stores first, unless its own disk has run since. The restart is then judged as one on the same disk, so the judge asks for the isolations. |

A host that is killed logs no stores. If its disk goes too, and it had the whole island, the isolations are lost with every copy, and the run is inconclusive. Logging a whole store at each isolation would grow with the square of their number, so that waits for segments that carry a store's changes.
