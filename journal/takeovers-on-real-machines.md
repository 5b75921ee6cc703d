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
My wrong guesses were that the watcher forgot a silent host, that the machines had outlived their destruction, and that the store was full of work. A host now fetches 4 segments at a time.

**Does that meet the target?** The third trial asks it, on the same survivors.
