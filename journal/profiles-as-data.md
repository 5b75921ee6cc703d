# Profiles as data, not as events

**Problem.** At 199df50 each change in a profile became a `load` event that listed its buses. A day
at 10 s steps for 640 buses ran to the end, and then left a `scenario.toml` over the 64 MiB that any
command would read. A day at 1 s steps was beyond the limit of 100,000 events. A load could not
change sign, since an event holds a multiple of the starting load, and no table could move a
converter's limit.

## What a resolved scenario holds

| option | why not, or why |
|---|---|
| Events, with higher limits | Every reader of events pays for them: each worker's kit, `events.parquet`, the judge's quiet. Not built. |
| Arrays of rounds by buses | 442 MB for each of three load kinds for the day, even when one column drives every bus, and an open-ended run has no last round. Not built. |
| The path of the user's table | The run folder would depend on a file that can change, and on every reading rule staying the same. Not built. |
| **Series:** one column's rounds and values, as bytes | Chosen. A column that drives 640 buses is stored once. Bytes compare, pickle and cross to a worker without NumPy. |

Series are written into the scenario's text up to 10,000 values, so that small scenarios and Tarnvale stay
one file. Larger ones go into a Parquet table whose name is a digest of its numbers. The text then
identifies the whole scenario, which sweeps and hosts already relied on, and a damaged table is named.

## One schedule for the plant and the judge

The first plan was a NumPy function giving arrays by round, with the plant reading blocks of it. That
would put NumPy in every plant process, and an injected event would void the block. So the one
implementation is a compiled cursor (`scenario/schedule.py`) that writes into the plant's own buffers,
and `conditions` records it into arrays for the judge. It jumps to any round by a galloping search,
which a restarted plant needs. A property test compares any span with the rule "the latest setting holds".

With every load moving in every round, the plant costs 0.51 µs per converter-round at 16 converters,
against 0.40 at steady loads (`experiments/plant_numpy.py`, worst of three).

## A load event under a profile

A profile that moves every round overwrites a `load` event in the next round. Multiplying the two is
what Tarnvale wants, but it would change stored scenarios, in which the later one wins. So that
stays the rule, and `drives = "load_factor"` multiplies.

## Measured

86,400 rows by 640 columns, 381 MB of CSV, uncompiled, on a 32-core machine at a load average of 27, one run:

| step | seconds |
|---|---|
| read and resolve | 4.7 |
| check that the loads can be carried | 0.5 |
| digest, and write 99 MB of Parquet | 3.3 |
| read the folder's scenario back | 2.3 |

The peak was 2.5 GB, with both copies in memory. Checking every round before the run would be 3.5 million solves,
so only each event and each series' two extremes are tried. What that misses is a brownout in the run, which gets a verdict.

## What went wrong

Kits were stripped of their series, since only the plant needs them. But the virtual engine built its
plant from the first kit's scenario, so for a few commits it ignored every profile, and the runs
looked all the better for it. Every test had stopped at `conditions`. `tests/scenario/test_profile_runs.py`
now compares the plant's table with the user's, in both engines.
