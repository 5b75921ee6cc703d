# The end of a run on many hosts

## The 51 s to the verdict

[The third trial on real machines](takeovers-on-real-machines.md) took 51 s from its last round to the verdict. The guess was a judge that was still catching up on its islands' earlier logs.

I ran 282 controllers for 20,000 rounds on three hosts of one machine, gave all notice after 100 s, and resumed on two new ones. The times are those of the store's files, on c8c65770, one run each.

| cores for all hosts | from a cell's last round to its end in the ledger | from the last round to the verdict |
|---|---|---|
| 3 | 0.7 to 3.7 s | 0.9 s |
| 2, and so up to 165 s behind | 0.9 to 3.0 s | 1.1 s |

So the guess did not show, and a judge that goes on from checkpoints kept up even there. But by a profile, 78% of a cell's close went into its islands' marks and first lies.
For those, the judge read and checked the host's whole log again, with all that it had fetched, and then unpacked each of the cell's segments. It did so for one cell after another, and it grows with the run.

| option | outcome |
|---|---|
| Leave the marks out of the outcome, and fetch them after the verdict. | Not built. It changes what a log holds, and an owner that is lost would take them with it. |
| Have the judge's pass keep them. | Not built. A pass that goes on from a checkpoint has not seen the earlier ones. |
| Remember which segments have any. | Not built. On lossy links, all have. |
| **Keep their lines, compressed, as each segment is first read.** | Built. It takes memory for each mark, and only on a run of several hosts. |

| CPU for the outcomes, on the logs of the second run | 32 controllers | 43 | 68 |
|---|---|---|---|
| before | 0.37 s | 0.35 s | 0.45 s |
| after | 0.10 s | 0.08 s | 0.14 s |

That is one run each on 70 MB of logs, and the records were the same. I estimate 30 to 40 times those bytes on a host of the trial, and it had several cells. That would be most of the 51 s, but **it is an extrapolation, and only another trial can confirm it.**

The live run on 3 cores, once more on 0a500d24, ended its cells 0.2 to 0.4 s after their last rounds, and had its verdict after 0.3 s. Its short tables and stores equalled those that `gather` made from the store, and its verdict `verify`'s.

One more guess was wrong, by reading. The launcher waits for its judge for 1 s and the judge's CPU time over the cores, which in the trial was about 51 s. But that wait ends as soon as the judge has ended its step.

## Hosts that left, or waited in silence

The seeds are those of [the check from outside](the-second-check-of-failing-hosts.md). Each mend has a test that failed before it.

| seen | cause | now |
|---|---|---|
| Hosts gave up in an outage that the others outlasted (3404). | They had no island, and only a host's own rounds or its owner's kept it. | It stays while any owner runs rounds. |
| Four hosts in two halves waited in silence. | Each log still had two of its three keepers, and only logs were watched. | An entry that cannot be made counts too. A host says why after `--wait`, and leaves after twice that. |
| One failed read after the verdict ended host 0 (3173). | The outcomes were read once, with no second try. Before the verdict, each try began with the first outcome again. | Each read is repeated, and what has come is kept. |
| Two hosts made the folder, and one then lacked a segment (4014). | Only that pair could not reach each other. Host 0 sent the others home. | A host asks its neighbors on the ring whether they hear host 0, and they pass the dismissal on. |
| "No host that answers has" a segment (3414, which did not show again). | Perhaps one of the last two. Or several segments had unfinished votes, and reads side by side overwrote each other's memory of those. | That is kept for each name. |
| A feed showed marks that the folder lacks (3306). | A failed read let the next epoch be told first. The old log's void marks were then counted by the new epoch's rounds. | Each epoch's go by its own. |
| Tracebacks from a host that gave up (3174). | Reads that were waiting for the others went on to a disk that had been closed. I found this by reading, and seed 5056 then printed the same error. | They fail like any read. |
| A host was still there 30 s after its notice, while its folder store hung (5057). | By reading, it waited to tell the rest of a lost host's log. Only some waits had a limit. | Once its 4 s are over, every slow call on its loop is given up. |
| No `summary.json` on a shared file system. | The next host found the folder finished, and left. | It saves that file. |
| A helper ran its own hijacks while it was cut off from the plant. | Its time stopped only for events of the hosts that were away. | Without the plant, it stops for all. |
| One fetch's progress prolonged another's patience. | They shared a counter. | Each has its own. |

Seed 3402, with 12 hosts and a slow store, passed every check in 258 s on two shared cores.

## The simulation

In seed 530,848, an empty disk had its copies 0.4 s too late. It did not know how long its host's earlier log was until that was fenced, and it paused for a second between two passes.
It now copies what it has seen of any log, and goes on at once if it has learned of more. Any change moves a seed's draws, so that this seed passes proves nothing.
With the old code until that host's start and the new one after it, the copies came 1.1 s sooner, and in time. Part of that is a fence that came sooner by chance.

On the new code, 40,000 seeds ran of the 100,000 that were wanted: 24,000 from 600,000 on, 6,000 each from 700,000 and 720,000, and 4,000 from 730,000. None broke an invariant.
Islands were lost in 11 of the 9,981 rough runs, and in 17 of the 2,434 that lost several disks.

## Many small hosts on one machine

Each had one island of 4 controllers for 300 rounds, and the run was kept on the hosts' disks. This is one run each.

| hosts | cores | outcome |
|---|---|---|
| 32 | 4 | The verdict came 40 s after the commands. |
| 128 | 5, beside other work | All joined, and host 0 saw every round confirmed. But its ledger had no island's end after 9 minutes, and 47 notes said that voters had timed out. I then ended it. |

I did not trace that, nor try the older code beside it. My guess is that 128 hosts which all have an end to enter at once keep five starved voters from answering within 3 s.
