# An hour of 1,000 controllers: what gathering and judging need

Such a run has 360 million controller-rounds, and the longest so far had a few million. Anything in `gather`, the manifest or the
judge that grows with a run would show only after the hour, and might lose it. So we measured first.

A live log has all islands in every segment, and a virtual one has one island in each. `experiments/long_run.py` therefore cuts a
virtual run's log anew, as one live host would have written it, and gathers that. The scenario is that of the benchmark's section
`endurance`, with seed 77. At `5c4f6d0`, on a busy machine, one run each:

| controllers, rounds | `gather`, judging included: µs of CPU a controller-round | its largest process, MiB | `verify`, µs | MiB | bytes a controller-round: log | tables |
|---|---|---|---|---|---|---|
| 56, 12,000 | 4.9 | 142 | 1.7 | 138 | 54 | 59 |
| 56, 120,000 | 2.6 | 156 | 0.8 | 145 | 54 | 58 |
| 1,000, 4,000 | 3.9 | 183 | 2.3 | 154 | 53 | 61 |

The short runs pay for imports. A real live run of 128 controllers and 3,000 rounds wrote 57 bytes of tables, so the made-up log is fair.

**Nothing grew, and nothing was changed.** For the hour that gives 950 to 1,400 s of CPU, about a minute of checksums, syncs and digests,
and 4 GB of memory for 20 workers. Disk is the limit: 41 GB while log and tables lie side by side, and 22 GB afterwards.

## What I expected, wrongly

- **That each task's decompressing of every segment would dominate.** With 16 tasks it is about half of gathering, and the tasks run at
  once. On many more cores it would stop the gain from them. Compressing each island apart would mend that; [log.md](log.md) has its price.
- **That better compression would bring the disk down.** Nine columns of noisy floats take 5.5 to 7.2 bytes each, and all others under 1.5
  together. Only dropping the log before the manifest is synced would halve the peak, and a power loss could then lose the run.

Not measured: a run whose overload makes verdicts change all the time. `gather` holds all rows of `verdicts.parquet` in one process.

## The hour itself

`bench endurance`, twice, on 24 cores of a Zen 5 while fuzzing kept the other 8 busy. Gathering, judging, a second `verify` and the short virtual run took under 6 minutes together.

| commit, seed | µs | rounds missed | the launcher, second and last quarter | verdict |
|---|---|---|---|---|
| 85ca371, 670484549 | 127 | 0.083% | 122 and 132 MiB of PSS | inconclusive: a gap from round 357297. The folder was not kept. |
| 8fbaec3, 147321596 | 118 | 0.082% | 165 and 166 MiB resident | inconclusive: two gaps of 11 rounds |

The second had no false alarm, and isolated every liar within 3 rounds. A run of 170 controllers for 32 minutes, on 4 cores, held.

**The growth was most likely the gauge.** PSS shares a library's pages among all programs that have loaded it, so it moves as those come and go.
In the second hour the launcher's PSS went from 119 to 128, while its resident size stood still. The benchmark now reads that.

**A backlog did stay, though.** Stopped for 8 s, a launcher of 170 controllers was 25 MiB larger for good. It now trims both of its allocators every 10 s.

| trimmed | MiB before and after 20 s of rows from 200 controllers in one segment |
|---|---|
| nothing | 67, 111 |
| the C library's heap | 66, 90 |
| Arrow's pool | 65, 85 |
| both | 63, 63 |

**A first try at the second hour was stopped after two minutes.** Every controller had lost rounds 0 to 70. The launcher wrote out the scenario, with its many thousand events, after it had
given round 0 a time. The monitor started as late as the rest, so this would have passed for a frozen machine. The scenario is now written first.

**The two gaps are waits for a core.** The kernel counted 12 and 13 rounds of waiting for those two controllers, and no other lost over 10 rounds in a row. A real-time thread on each core was never 40 ms late,
so the hypervisor is ruled out. Each gap began about three rounds after some hundred controllers, on many cores, had lost two rounds at once. What took those cores is not known.

I guessed that such a stall sets all controllers roaming, and that the kernel then heaps them on a few cores. `experiments/hiccups.py` takes a third of the cores away for 30 ms, ten times in a run.
On an idle machine that does not bear the guess out (three runs each, in turn, 1,000 controllers on 24 cores):

| after a stall | the longest gap | µs |
|---|---|---|
| all roam for 300 rounds, as they do | 4 | 107–121 |
| only the late ones roam | 4 | 93–100 |
| none roams | 4 or 5 | 96–99 |

So the busy neighbors probably matter, and an hour on an idle machine is still to be run. Roaming costs 15 to 21% while it lasts. It stays, since it is meant for busy programs, and this trial had none.
