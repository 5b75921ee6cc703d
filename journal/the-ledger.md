# The ledger

## The problem

No fact of a run on many hosts is ever final. Hosts act, and `gather` later works out what counted. So a run cannot go on after all machines stop, a lost host's islands never run again, and [two machines can give a verdict](held-means-that-it-ran.md).
`gridsieve.ledger` is the protocol that has replaced this. [The switch](switching-to-the-ledger.md) says how.

## The model

- A **store** creates a name if it is absent, and gets one. The first value stands for ever. "Absent" may be out of date, so only a create decides anything.
- The **ledger** is a numbered series of entries: `Start`, `Join`, `Order`, `Takeover`, `Break`, `Release`, `End`, `Decline`, `Abandon`, `Fence`, `Strand`, `ChangeVoters` and `Verdict`. A host checks its entry against all before it, and checks again if another comes first.
- A **writer** is one life of a host in the run. Its **log** is a numbered series of segments. Each is synced locally, and then published.
- An island has one **owner** in each **epoch**. The entry that closes an epoch names its segments and rounds, and `Island.spans` lists them. Nothing else counts.
- To **fence** a writer is to put a tombstone in the place of its next segment. A host does that to the writer before it on a ring after `wait_s` of silence, to its own earlier lives at once, and to itself when it leaves. A resume is nothing more.

The steps are coroutines that reach the world only through `Store`, `Spool`, `Disk` and `Network`. The simulation gives them an event loop whose clock jumps. I first meant to write classes that return requests, as h11 does. But a takeover is a sequence of eight calls, and would have become eight states.

## Choices

| question | choice | why not the other |
|---|---|---|
| How is the end of a log found? | By gets at 1, 3, 7 and so on, and then by bisection. | A store was to have `list` too. On a local folder that took 0.8 ms for 1,000 segments and 50 to 64 ms for 100,000, where the search took 4 to 9 ms and 16 to 66 ms. It grows with the run, is stale on NFS, and nothing else needed it. |
| What does a takeover read? | The last segment, which repeats each island's progress and newest checkpoint, and the segments from that on. | Walking the log grows with the run. |
| Who logs for a helper, with `--spread`? | The owner. A helper sends it its records. | With a log of its own, a helper can be ahead of the owner's last round or behind it, so a takeover would walk back through several logs. The owner needs those records anyway, to judge. |
| Who votes on a segment, on the hosts' disks? | Its writer and the next two hosts. Each segment names the voters on the next. | The ledger's five voters would carry the logs of the whole fleet. An entry that changes a log's voters lets a host with a stale ledger fence it on the old ones, and the name gets two values. |
| Who is a voter? | One start on one disk. | A disk's identity comes back with an old image of it, whose votes are lost. Planted as a bug, that gives a name two values. |
| How does a run go on after all hosts reboot? | A quorum is a majority that has not restarted, or else every voter. | Catching up before voting needs the same answers, and a protocol of its own. |
| May the voters become fewer? | No. A lost one stays until a live host can take its place. | Hosts that leave in turn would leave the run on one disk. |
| What if a log cannot be fenced, since two of its three disks are gone? | After twice the wait, its writer is *stranded*. The verdict need not wait for it, and has every break that was entered. If the disks come back first, it is fenced after all. | Waiting gives no verdict although a majority remains. Giving up for good loses islands to a partition that heals. |
| When does a late host take islands? | Once, and only from hosts that are over their capacity. The old owner stops them and releases them. | A move restarts all of an island's controllers. If owners shed islands by themselves, all shed to the same host at once. |
| Where do the registers lie? | In SQLite, with a checksum on each. | It needs no format of ours, and its lock refuses a second start on one disk. |

A watcher only asks whether a name is there. It used to fetch each segment twice, and to sync its folder. A reader of a folder syncs the name before it acts on it, since the creator may have died between its link and its sync. A bucket is tried once with a second write, since a server that ignores `If-None-Match` would give two verdicts.

## The simulation

`python tests/ledger/seeds.py FIRST COUNT` runs whole runs of 1 to 8 hosts on the product's `Member` and `HostsStore`. Its faults are crashes, pauses, cuts, partitions, notice, slow and full disks, wiped and old ones, a replacement beside its original, outages, stale reads, lost answers, and requests that arrive seconds late. Faults also aim at the moments in which an entry is under way.
`audit.py` checks the invariants against what the hosts did and were told. The tests plant 21 bugs, at least one for each invariant, and each is caught within 300 seeds.

Seeds 0 to 99,999 broke no invariant, in about 4 hours of CPU. They had 948,711 writers, 282,769 fences, 326,096 orders and 277 stranded writers. Every run got its verdict but for 402 of the 6,187 that lost several disks. Islands were lost in 55 of those, and in 22 of the 24,811 rough runs on the hosts' disks, which have several faults at once.

It found these holes in my first form:

| hole | mend |
|---|---|
| Silence counted before the first look that the store answered, so a sound writer was fenced after an outage. | It counts from that look. |
| A store that came back for moments let silence add up, since each gap counted as a quarter of the wait. | A long gap counts as one tick. |
| With that mend, looks that waited for dead hosts passed for such gaps, and nobody was stranded. | The time is counted where segments are confirmed. |
| A host whose disk was full stayed up if it had nothing to log, and never voted again. The others waited for ever. | A vote that cannot be synced ends the host. |
| Two neighbors of five were lost. A third host's log needed them, so it was stranded, restarted and lost its vote. No verdict came although a majority remained. | A voter outlasts its writers. A fenced host goes on as a new writer in the same process. |
| Copying one segment at a time did not end before the next failure, at a round trip of 0.1 s. | Three logs are copied at once, four segments of each. |
| All hosts asked the voters for the next entry: 4,689 requests a second on one of 128 hosts. | The hosts form a tree, and each says how old its word is. That gave 72. |

Wrong guesses about the simulation itself: wiping every disk is no fault but a new run, and a check of the verdict alone did not notice that nothing was ever repaired. The audit now counts copies.

## What it costs

`python tests/ledger/fleets.py` gives these, in simulated time at a round trip of 2 ms. Each host has two islands and cuts four segments a second. The counts are of the busiest host.

| store | hosts | requests to start | sent and served in a second | takeover, beyond the wait |
|---|---|---|---|---|
| shared | 8, 32, 128 | 32, 71, 167 | 20, 20, 20 | 0.5, 1.5, 1.9 s for a third of them |
| hosts' disks | 8, 32, 128 | 133, 360, 1,621 | 54 and 65, 54 and 72, 54 and 72 | 0.8, 0.5, 0.4 s for one |

On a bucket, 4 of the 20 requests are puts. All fall in proportion to the tick and the length of a segment.
Three hosts that were killed together after 10, 100 and 1,000 s ran again in about 0.3 s, with 48, 63 and 74 requests on a shared store, and 80 and 70 for the first two on their disks.

Real processes of `tests/ledger/real_stores.py` ran on 4 busy cores of an AMD EPYC, with a tick of 1 s and their files in memory. Each row is one run.

| store | hosts | all islands ran after | CPU of a host, median and most | most memory | open files, median and most |
|---|---|---|---|---|---|
| folder | 8 | 3 s | 0.4%, 0.5% | 27 MB | 6, 6 |
| folder | 128 | 13 s | 0.4%, 0.6% | 28 MB | 6, 6 |
| hosts' disks | 8 | 4 s | 2.0%, 2.5% | 28 MB | 22, 27 |
| hosts' disks | 128 | over 70 s | 2.5%, 10.6% | 36 MB | 51, 719 |
| hosts' disks | 128 | 90 s | 2.9%, 16.4% | 36 MB | 46, 710 |

**So the hosts' disks did not serve 128 real hosts,** until [later mends](the-way-into-a-run.md#many-hosts-on-their-own-disks). In the last run most hosts still had no island 45 s later. The simulation cannot show that, since its requests cost no CPU.
My guess was the start: all hosts propose each `Join` to the same five voters, and one that gets no quorum in 3 s then asks every host.
At a tick of 0.25 s and on a real disk, 128 hosts on a folder overloaded those cores. Watchers then still fetched each segment.

## Limits

- Every host reads every entry, so its start, and the breaks and ends of the fleet, cost each host a request or two for each.
- On the hosts' disks, a value that two voters of three have accepted is lost if both lose it. If one of those disks is an old image, nobody can tell. [A backup of its files shows](a-history-proves-itself.md).
- A voter that has rebooted counts only when every voter answers. So after all hosts have died, each of the first five must be back or replaced.
- Three of the five voters lost at once leave no verdict, however large the fleet.
- A repair reads a restarted host's whole copy of its logs once, in the background.
- On NFS, an order may reach its owner only when the client forgets that the next entry was absent. No test has run on NFS, Lustre or Amazon's S3. The bucket's tests use MinIO.
