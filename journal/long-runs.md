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

`bench endurance`, seed 670484549, at 85ca371, on 24 cores while fuzzing kept the other 8 busy. Gathering, judging, a second `verify` and the short virtual run took under 6 minutes together,
and `verify` 260 MiB. A controller-round cost 127 µs, and 0.083% of rounds were missed.

The verdict was inconclusive: controller i3/5 lacks rows from round 357297, and no fault accounts for that. The launcher was flat at 122 MiB through the second quarter, and averaged 132 in the last.
Neither is traced, because the folder was not kept: `--keep` copies it, and the disk had no room for that. It should move the folder instead.
