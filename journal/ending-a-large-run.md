# Ending a large run

Host 0 was needed for any verdict, and its work for the verdict, the live page and the folder grew with the fleet's rows or with the square of its hosts.

## A stand-in for host 0

Once a host has waited `--wait` in vain, it asks those before it. If none answers, it concludes with the judges that are still running. Otherwise it waits on, so a fast cell no longer exits before a slow one ends.
Its parts are not marked as collected, so host 0 can still come back for them. That is also why it waits so long: a replacement for host 0 is promised that time.

I first let half of the hosts do this. Two hosts that were cut apart then gave `broken` and `held` for one run. It now takes over half. A host 0 that is only cut off still gives a verdict of its own, and [the two cannot contradict each other](bugs/two-verdicts-after-a-partition.md).

## What changed

| found | change |
|---|---|
| Every judge was sent every host's outlines, and all nodes' names and keys. Each outline came from each of its holders. | A judge gets its own cell's, and of the others only how far they got. Each outline comes once. |
| In a short run, ties gave one judge several islands, and the close waited for two imports. | Ties go to the judge with the fewest. The imports come first, which costs a short run 8 MB. |
| The page made host 0 fetch, sync and decode every host's log. | Each host sends a glance: marks, who ran, and excursions. Only the island that is drawn sends its plant's rows. |
| Without long tables, each host decoded all its rows again. | It reads only the notes. |
| Each store was moved by itself, and its folder made, synced and removed twice. | Folders move whole. |

For 2,000 stores, twice each: a task for each sync on 8 threads took 0.63 and 0.69 s, 8 shares 0.42 and 0.54, and **32 shares** 0.32 and 0.44. `syncfs` took 0.14 and 0.39, but it waits for all programs' writes, and once 3.1 s with the syncs after it.

## Measured

66d26200 against a commit with all of this and other work on the judge, compiled and in turn, on 32 AMD EPYC cores that often waited for their hypervisor. I did not measure the changes one by one.

| `experiments/many_hosts.py`, 60 rounds | before | after |
|---|---|---|
| wait for the verdict, 8 hosts | 0.64, 0.57, 0.90 s | 0.62, 0.49, 0.45 s |
| 64 hosts | 2.71, 2.42, 3.52 s | 2.72, 1.62, 1.41 s |
| host 0's CPU in that time, 64 hosts | 1.89, 1.83, 2.15 s | 1.41, 1.03, 0.93 s |

The wait still grows three to four times, and so misses the aim of at most half. Host 0 opens three more connections to each host at the end, and calls each judge three times from a thread of its own. The 64 hosts also share their cores.

| `experiments/watched_fleet.py`, 2,000 controllers on 8 hosts, `--no-tables` | before | after |
|---|---|---|
| cores of the page's server | 0.32 | 0.16, 0.19 |
| MB of logs on host 0 | 36 | 9, 8 |
| from the verdict to the folder | 6.0 s | 3.3, 2.9 s |

Two runs before and one after did not end within the 50 s that I gave them. They were those that waited most for the hypervisor.

The long tables are still made by host 0 alone: 78 s for 120 million rows on 8 cores. At 600 islands, the page's news are 51 kB and the report is 2.6 MB.

## What was checked

`experiments/judge_as_it_runs.py hosts` killed, restarted, wiped, froze or cut off a host in 100 runs at 90dade55. At d4b00ff3 it made 120 more, in 20 of which host 0 stayed away. Every verdict equalled `verify`'s.
Under `screened`, 126 held, none broke, and 22 were inconclusive. In 19 of those a host was lost for good. The other three were in strict time on crowded cores; repeated, they lacked rows when crowded, and held when not.

## Shared cores, or host 0's work?

On loopback, each host's judge needs about 0.1 s of CPU for its last rounds, and all share one machine's cores. No run on 32 cores can tell that apart from host 0's own work for 64 hosts.
So this question needs 64 small machines: by how much does the wait grow from 8 hosts to 64, if each has its own cores?

Host 0 had four cores and each other host one, with an island of 16 on each, for 300 rounds. The builds took turns, and all runs held in real time.

| seconds from the last round to the verdict | 8 hosts | 64 hosts |
|---|---|---|
| c8601e07 | 0.50, 0.44, 0.47 | 0.93, 0.90, 1.05 |
| with two connections fewer to each host, and one read for a short message | 0.44, 0.40, 0.46 | 0.92, 0.94, 0.92, 0.91 |

So the wait doubles, and the rest of the three or four times was the shared cores. That still misses the aim of half more, by a quarter of a second.

I had expected the handshakes to be most of it, but the change gains hardly more than runs vary. I did not measure its two parts apart.
A host adds about 8 ms, and on loopback host 0 spends about as much CPU on each. That is spread thin: about half goes to three calls to the host's judge, and a third to three questions on its end and its news.
To halve it, each host would have to announce its end with its outlines, unasked. That would be a second way beside the one that a lost host needs, for 0.2 s at 64 hosts, so I left it.
