# The way into a run

## The problem

[The ledger](the-ledger.md) says what happens once a host is a writer. A command has to get there first: find its run or begin one, be refused if it differs, reach the other hosts, and get out again without stranding them.
The old protocol had a roll call, meetings, backups, a collector and votes for that, in 3,700 lines. `engine/cluster` now has about 2,200, with `--store` and `gather` in them. One machine takes the same way.

## Choices

| question | choice | why not the other |
|---|---|---|
| What is a host, to the ledger? | Its index. Its name is in its `Join`. | With names, a job that is requeued on other nodes waits 30 s for writers that are surely dead, and on two hosts a replacement under another name could never vote. The cost: two live machines under one index would fence each other for ever. So the one that first joined later stays. |
| Who begins a run? | Host 0, once every host has called it with the same terms. | If any host may, a typo in one name starts a smaller run without a word, and a refused start leaves an entry 0 that bars the corrected command. |
| What does a refused start leave? | Nothing. A founder that is refused before its first round enters a note, and all founders end and remove what they made. | If it only left, the others took its islands and ran with the first host's files. On two hosts the survivor then waited a minute for a majority. |
| How are the user's files compared? | Each host enters the digests that the ledger lacks, after each start of plug-ins, and each output as it appears. | A meeting needs all hosts at once, which a takeover never has. My first form sealed the copy for good after the first start, so an island that was taken over could not read its own files. |
| What does `gather` need? | Any disks. It reads the entries that are known to be chosen, and a segment from wherever it lies, a spool too. | With a quorum, the survivor of two could not be gathered. Fencing from `gather` would end a run that somebody only wanted to look at. |
| May a host that leaves in good order take its vote away? | No. It stays, within its 5 s, until others hold its votes and its logs. | Then one host of two could finish alone, as it could before. But hosts that get notice in turn would leave the run on the last one's disk. If that is wiped, a majority of the disks is there and has no verdict. |
| When does a host give up on a silent store? | After twice the wait, and only once its rounds have stood still for one. | I first asked whether it had reported all its islands as ended. A cell reports that only once its last rows are confirmed, so the survivor of two hung for ever. |
| When is a segment lost? | Once the store has answered for twice the wait without it. | At once is wrong on NFS, and in a partition. Never, as I had it, hung a run whose store had lost one file. |
| What if a log loses both other keepers, and its writer lives? | The writer enters its own `Fence` without a tombstone, and joins anew. | Nobody else can fence it, so it was stranded, and its islands were lost on a sound host. A reader could then show one more segment than the writer knew to be confirmed. I took that for too rare to matter, until a model that tested from outside lost shown marks so. A reader now leaves out the newest segment of another's open log. |
| When does a log move to other keepers? | Once a quorum of them has just answered. | It went by the ledger alone. With two neighbors dead and not yet fenced, one more fence moved a sound host's log onto them, and then the next host's. A test of real seats showed that once in about 20 runs. |
| Does a voter count after a restart? | If its machine's memory shows that its disk has forgotten nothing. Each write leaves a random token in the database, and then in a file in `/dev/shm`. | At first a restarted voter counted only once every voter answered. A model that tested from outside lost one host of three, restarted another, and could not get it back in. Trusting the disk alone gives a name two values, as the simulation shows. A counter in the token's place would let two copies of one disk pass for each other. |
| What is `--wait` by default? | 60 s for a start, and 30 s of silence in a run. | The target is a minute until the islands run again. One figure of 30 s would refuse slow plants that start today. |
| What is a host's capacity? | 60 controllers for each core that it may use. | A measured figure needs a warm-up before the join. Only the ratio matters for placing, and the figure only for whether a late host relieves others. |

## Many hosts on their own disks

The ledger's first trial with 128 processes never got going, and contention on `Join` was suspected. I ran real seats without launchers on 4 cores of a busy AMD EPYC, with their files in memory, and counted their requests. Each had two islands, and ended them after 10 s. Each row is one run, and adds its change to those above it.

| 64 hosts, four segments a second | last joined | result | open files, median |
|---|---|---|---|
| At first | 16 s | No verdict in 100 s | 463 |
| An entry that its voters do not give is sought on five hosts, and not on all. | 53 s | 17 never joined | 351 |
| A host that loses an entry pauses at random, for longer each time. | 57 s and, run again, 11 s | One never joined; the second run had its verdict 9 s after the end | 423; 120 |
| A watcher looks 30 times in a wait, and not four times a second. | 11 s | Verdict 3 s after the end. Reads of logs fell from 842 to 115 for a host. | 107 |

So the guess was only a part of it. The main cause was a loop: slow hosts look silent, so their watchers look past them at four more logs each, which makes all hosts slower.

| 128 hosts | last joined | result |
|---|---|---|
| Four segments a second | 93 of them in 60 s | A host takes 4.4% of a core, so they need 5.6 cores, and had 4. |
| One a second, and an idle writer shows its life once in a look | 39 s | Verdict 12 s after the end. One host read logs 3,254 times. |
| A missing segment is sought on all its keepers before all hosts. | 44 s | Verdict after 9 s. At most 571 reads. CPU 2.6% in the median and 6.1% at most, 56 MB, and 42 open files in the median and 301 at most. |
| Recent registers are kept in memory. | 38 s | No gain beyond the noise, so this was dropped. |

Those cores were full throughout, so the times say little about real machines. A fleet that joins for longer than the wait has its islands placed without the last few hosts. The five voters have a connection from each host for 40 s after the start and the end. Every host reads every entry, which is most of the start's cost. Reading many in one request is the next thing to try.

**Whole hosts.** `experiments/many_hosts.py` later ran 128 launchers with 96 islands of 2, at the lowest priority on a machine with no idle core. All joined, and none was fenced in 11 minutes. The run was killed for want of cores 64 s after its stop, when 10 of 96 cells had ended. So this shows no time to the verdict.

| one sample of 15 s | CPU of the launcher | its anonymous memory | TCP connections |
|---|---|---|---|
| The median host, and the greatest | 11% and 19% of a core | 44 and 47 MB | 16 and 60 |
| Host 0 | 4% | 56 MB | 265 |

With 8 hosts, the median one took 12% of a core with its judge, and had 17 connections. Host 0 had 26.

Host 0 follows every log for its terminal, so its connections do grow with the fleet, by two for each host.

## The simulation, after these changes

Seeds 300,000 to 307,999 broke no invariant. Half of the restarts now keep their votes. All runs got a verdict but 25 of the 539 that lost several disks. Islands were lost in 6 of those, and in 1 of the 2,068 rough runs. The simulation has neither the roll call nor the hand-over, which only tests of real seats cover.

With hosts that decline islands, a run from seed 400,000 found a real hole at seed 416,018. A host's watcher could fence its own earlier start before the heir had published what was on its disk, which rolled its stores back. Any fence now publishes that first.
Seeds 500,000 to 545,999 then ran. Two failed the audit's count of copies. In 505,401 it asked for copies of a void segment, which was its own mistake. In 530,848 a host was away for 8 of the 12 s that the audit allows, and had its copies 0.4 s too late. That seed still fails. Islands were lost in 15 of the 11,519 rough runs, and in 21 of the 2,806 that lost several disks.

## Not done

- Hosts' disks hold each log three times in SQLite, and once more on its owner. The cost of that in writes was not measured under a large fleet.
- The earlier figures of real machines, in [their journal](real-machines.md), are of the old protocol.
