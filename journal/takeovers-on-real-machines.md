# Takeovers of 10,000 controllers on real machines

## The question that one machine cannot answer

The target is a fleet of 10,000 that loses a third of its hosts without notice, runs again within 60 s, is then given notice on all of them, and resumes on fewer, new ones.
One machine of 32 cores holds about 2,000 controllers at the wall clock's pace. Its trials of takeovers had a few hundred, and a dead host there resets its connections at once.

**With 10,000 controllers on 20 hosts and one S3 server, do the islands run again within 60 s, can every host save all within its notice, and is the verdict conclusive and equal to `verify`'s?**
Three things grow with the fleet, and show only at its size: the survivors start 3,500 processes while their cores are full, all hosts write to one store at once when they leave, and every host reads an entry for each takeover and end.
20 hosts of 8 cores are the fewest that keep the pace before the loss. The store has one more machine.

## The method

`python -m bench.outlive scenario 10000 90000 5801` gives 9,977 controllers in 525 islands, for 15 minutes. Every island gets its liars in round 22,500. The hosts are rented machines of 8 AMD EPYC cores, joined by tunnels that use those cores, and the store is MinIO on one more.
Seven neighbors on the ring are destroyed in the moment of the first isolation. Later the other 13 get SIGTERM in all their processes, and the run resumes on empty disks. `bench.account record` wraps each host, and `bench.outlive table` reads the epochs.

## The first trial missed the target

It ran 8eacd455, and was stopped by hand after 43,251 rounds. The verdict was `held`, with all 688 liars of the rounds that ran isolated and no honest node. `verify` was not run. The resume used the same 13 machines.

| | measured | target |
|---|---|---|
| From the loss until islands ran again | 36 s for the first, and 240 s for the last | 60 s |
| `inject` on a survivor | Not confirmed in 20 s | |
| From the notice to the exit | 5.5 to 13 s, and no host had saved all | 5 s |
| From the resume's command until islands ran again | 16 s for the first, and about 145 s for the last | |
| From `stop` to the verdict | Over 80 s | 10 s |

Loopback trials had never shown this, since none had overloaded a host. There were four causes, by profiles of the launchers and by their logs:

1. **The launcher starved.** A host that is behind has about 30 runnable controllers on each core, and the launcher's threads take turns with them while they hold the interpreter's lock. It got a quarter of a core, and wanted a whole one. A new cell's fork server and controllers waited in the same queues.
2. **Each cell split the whole fleet's scenario four times.** That was 32% of a resuming launcher's time.
3. **Each lost host's islands were dealt over all survivors.** Islands share a cell only if they go on from the same round, so there were 122 cells in the end.
4. **Each cell began to fetch all of its islands' earlier logs before it started.** Cells that needed the same log each fetched it, behind the same lock as the host's own segments.

## What was changed

| option | outcome |
|---|---|
| Raise the launcher's priority | Not built. It needs root, which a job under Slurm lacks, and every child would inherit it. |
| Pause the running cells while another starts | Not built. It helps neither an order nor a notice, and a start that waits for a helper would hold up sound islands. |
| Let islands of different rounds share a cell | Not built. The clock, the logs and the judge all rest on one round for a cell. |
| **Lower the running controllers by 15 steps of niceness,** on a host above its capacity whose time waits | Built. Any user may do that. It cannot be undone without root, and beside other busy programs those controllers get less: 64 of them beside three busy loops on one core took 10.9 s for a short run, and 6.4 s alone. |
| **Split the scenario once for a host** | Built. |
| **Fetch a log once, and only after the cell runs** | Built. |
| **Keep a lost cell's islands together** while a taker is within a slack of the least loaded host | Built, with a slack of 0.1. |

The slack, computed with the product's placement on this fleet, for hosts that are fenced one after the other:

| slack, of a capacity | one host lost: new cells; controllers on the fullest | seven lost: new cells; most on a host; controllers on the fullest |
|---|---|---|
| none | 19; 546 | 89; 7; 771 |
| 0.1 | 9; 574 | 49; 5; 797 |
| 0.2 | 5; 613 | 31; 4; 816 |
| 0.5 | 2; 749 | 14; 2; 985 |

The slowest host ends the run, so I took the least slack that halves the cells.

One machine shows the starving too, once a host is overloaded. A survivor on 4 cores took over from four others, for 495 controllers in all, with `--wait 15` and other work on the machine. Each column is one run, and the changes were not timed one by one.

| | before | after |
|---|---|---|
| Seconds until the cells ran again | 56, 60, 91, and no word of a fourth in 140 | 24, 25, 27, 31 |
| `inject` | 8.4 s | 2.2 s |
| Notice | 4.1 s, not all saved | 3.9 s, all saved |

## The question for a second trial

**Do those changes meet the target at its size, over the whole 15 minutes, and does `verify` agree?** The run on one machine had neither the fleet's scenario, nor logs of that length to fetch.

## The second trial: a host's fetches held up its own writes

With those changes, the islands of five lost hosts ran again after 33 to 54 s. `inject` took 4.3 s, and on notice all 13 saved everything and left in 2.0 to 2.8 s.
But the last two hosts were fenced only after 66 s, and their islands ran again after 90 to 107 s. So this trial was ended after the notice.

From the first start of a cell until a minute later, the store received half of the usual bytes, with its cores at a quarter. Each survivor had 32 fetches queued for the 16 threads through which it also writes, reads the ledger and watches the others. And a host counts another's silence only while its own writes are confirmed.
My wrong guesses were that the watcher forgot a silent host, that the machines had outlived their destruction, and that the store was full of work. A host now fetches 4 segments at a time. Meanwhile another change had taken a shared store's calls off those threads, and the third trial had both, so neither's own gain is known.

**Does that meet the target?** The third trial asks it, on the same survivors.

## The third trial

It ran all 90,000 rounds on ac8a5d51 with the mend of 1d566081, in which links rest and full cores take turns. The resume was on 14 new machines, after the 13 had been destroyed. This is one run.

All seven promises held. All 825 liars were isolated, at a median of 1 round and at most 6, and no honest node. A hundred of them were injected after the resume. The tables have each of the 2,749 isolations that the hosts' feeds had shown before the notice. `verify` gave the same verdict, in 221 s on 8 cores.

| | median | 90% | the last | target |
|---|---|---|---|---|
| Seconds from the loss of 7 hosts until their 182 islands ran again | 40 | 49 | 56 | 60 |
| Seconds from the notice to the exit | 1.9 | 2.4 | **5.7** | 5 |
| Seconds from the resume's command until the 525 islands ran again | 21 | 30 | 41 | |
| Rounds skipped, at either | 0 | 0 | 0 | 200 |
| Wall time over grid time, of the islands that the 13 took over | 1.57 | 2.17 | 6.08 | |
| The same of all islands, on the 14 | **1.25** | 1.48 | 1.79 | 1 |
| Seconds from the last round to the verdict | | | **51** | 10 |

Host 0 then took 237 s to collect 12 GB of tables, and 64 s for the report. The host that needed 5.7 s was losing half of its cores' time to the hypervisor, and said that it had not saved all.
No attack fell on the notice. The `inject` that was to bring one was refused, as the first liars of the smallest islands left no room for another.

### Where the time went

From the first command to the verdict took about 1,510 s. The limit is the grid's 900 s, with 30 s of waiting for silent hosts and the 16 s between the notice and the resume's command.
On the 14, half of the hosts had run their last round 700 s after that command, 90% after 905 s, and the last after 983 s. So the tail was 78 s.

| % of the cores' time | on the 20 (the 13 that stayed) | on the 13 | on the 14, until the first had ended |
|---|---|---|---|
| Controllers, with their commits, plants and monitors | 48 | 70 | 68 |
| Launchers | 2.9 | 4.9 | 5.6 |
| Judges | 3.7 | 5.1 | 6.6 |
| Taken by the hypervisor | 4.9 | 9.4 | 5.7 |
| Idle with a write out | 0.3 | 0.2 | 0.2 |
| Idle | 39 | 7.7 | 10 |

The recorder takes a controller that has not yet opened its store for a plant, so the first row is not split. Over the run a controller's round cost 108 µs, and the floor 43.

- **The hosts are busy, and the last ones had less of their machines.** The slowest lost 20% to the hypervisor, and the quickest 1 to 8%. Placing goes by the count of cores, and nothing moves an island from a slow host to one that has ended. That is the next thing to build.
- **14 hosts do not keep the wall clock's pace** with these cells. 713 controllers on 8 cores leave 112 µs for a round, of which the hypervisor, the tunnels and idle cores took a fifth.
- **The 51 s to the verdict are not traced.** My guess is that the last host's judge was still catching up on 25,000 rounds and more of its islands' earlier logs, on cores that were full until the end.
- **A taker fetches a lost host's whole log** for a part of its islands. That is small at 15 minutes, and grows with the run.

## The question for a fourth trial

A host read its whole log again for each cell that it closed, which was 78% of a close by the profile. That is mended. But 283 controllers on one machine gave their verdict in seconds both before and after, since their logs are a thirtieth of the size.

**At the target's size, does the verdict now come within 10 s, and does an attack that falls on the notice still end `held`?** If the verdict is late, the times of the store's objects will say which step took it.
Late orders, fencing and the measure of lost datagrams have also changed since the third trial, and have only run on one machine. The hosts are as before: 20, then 13, then 14 new ones.

## The fourth trial

It ran 109ee1b1 on `python -m bench.outlive scenario 10000 90000 7104`: 9,993 controllers in 457 islands. Nothing sampled the processes this time. This is one run.
The seven hosts were destroyed within a second of the first isolation. The notice came a second after the first isolations of 98 injected liars. The quickest 91 islands had reached that round, and 20 of those liars had been isolated. The others began after the resume.

All seven promises held. All 751 liars were isolated, at a median of 1 round and at most 6, and no honest node. `verify` gave the same summary, key for key, in 186 s on 8 cores.
I did not compare the feed from before the notice with the tables row by row, as I had fetched the wrong table when I gave the machines back.

| | median | 90% | the last | the third trial's last | target |
|---|---|---|---|---|---|
| Seconds from the loss of 7 hosts until their 162 islands ran again | 40 | 46 | 49 | 56 | 60 |
| Seconds from the notice to the exit, with all saved | 1.4 | 1.8 | 2.0 | 5.7 | 5 |
| Seconds from the resume's command until the islands ran again | 16 | 30 | 33 | 41 | |
| Rounds skipped, at either | 0 | 0 | 0 | 0 | 200 |
| Wall time over grid time, of the islands that the 13 took over | 1.18 | 2.06 | 2.39 | 6.08 | |
| The same of all islands, on the 14 | 1.00 | **1.20** | **1.59** | 1.79 | 1 |
| Seconds from the last round to the verdict | | | 8.5 | 51 | 10 |

The last cell's end was in the ledger 3.1 s after its last round, and the verdict 5.2 s later. Host 0 then took 174 s to collect 11 GB of tables, and 49 s for the report.
**My guess about the 51 s was wrong:** on one machine the judge was never behind. But these were other machines than in the third trial, and a round cost 94 µs against 108, so not all of the gain need be the mend's.

**The tail is now the largest loss.** The first cell ended 526 s after the resume's command, half of them after 602 s, and the last after 863 s. The slowest host was losing 26% of its cores to the hypervisor when I looked.
In that sample the hosts that had ended had run 3 cells, and those that were still full 5 to 9. They had also begun from later rounds, so this does not show what a cell costs. Nothing moves an island to a host that has ended its own.
