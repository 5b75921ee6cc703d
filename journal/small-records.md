# Small records

**Problem.** A controller's round took 51 to 61 bytes in the log and 52 to 58 in the tables, and both were whole on the disk at the end. A night of Tarnvale was refused for needing 223 GiB.
The aim is 16 bytes at the peak, with every round kept, and tables that PyArrow opens as floats in per unit.

All bytes and microseconds here are for one controller-round. The CPU figures come from a busy machine, and are good to about a third. `experiments/log_costs.py` repeats most comparisons.

## The tables set the limit, not the log

The first guess was steps of 2⁻²⁰ as differences by node. But Parquet has no differences for floats. It has them for integers and decimals, which would break every program that reads a table.
So the tables can only split rounded floats by byte, and compress those. A third of each workload's islands gave:

| step, order, codec | Tarnvale | `fleet.py` | `squall` | `surge.py` | live `fleet.py` | µs to write |
|---|---|---|---|---|---|---|
| 2⁻²⁰, by round, zstd 1 | 14.6 | 13.9 | 14.9 | 19.2 | 16.1 | 0.4 |
| 2⁻²⁰, by node, zstd 1 | 13.7 | 13.0 | 13.8 | 17.8 | 15.4 | 0.4 |
| 2⁻²⁰, by round, zstd 3, long pages | 13.6 | | | 17.6 | 14.7 | 0.3 |
| 2⁻²⁰, by round, zstd 16 | 13.1 | 12.3 | 13.4 | 16.9 | 14.2 | 3.7 |
| 2⁻²⁰, by round, Brotli 4, long pages | 13.1 | | | 16.9 | 14.3 | 0.7 |
| 2⁻¹⁸, by round, Brotli 4, long pages | 10.8 | | | 14.5 | 11.9 | 0.7 |
| 2⁻¹⁶, by node, zstd 1 | 10.0 | 9.1 | 9.9 | 13.8 | 11.4 | 0.3 |

At 2⁻²⁰ no codec leaves room for a live run's lateness, the stores and a part of the log. Two bits less save 2.3 bytes.
**Chosen: 2⁻¹⁸, by round, zstd 3.** A step is a 26th of the judge's finest tolerance, and a 130th of a voltmeter's default noise. Ordering by node would save 0.7 more, but programs may rely on today's order.
A step for each column was not built: with exact sensors, a reading would no longer equal the truth.

## The log

Each value is a 16-bit code: the same as before, so many steps from it, or a literal. The code is lossless, and rounding is a step of its own before it, so any value may stay exact at a cost of 8 bytes.
Claims and traces are packed by column too. A lie's checksums are 4 random bytes for each neighbor, and cannot shrink.

| | Tarnvale | `fleet.py` | `squall` | `surge.py` | live `fleet.py`, 120 nodes |
|---|---|---|---|---|---|
| bytes before | 51 | 52 | 54 | 61 | 61 |
| bytes now, without outlines | 9.8 | 10.9 | 11.4 | 14.4 | 13.3 |
| of those, claims and traces | 0.7 | 2.0 | 2.1 | 3.8 | 2.0 |
| µs to encode, before and now | 0.3, 0.5 | 0.3, 0.7 | 0.3, 0.8 | 0.4, 1.1 | 0.3, 1.1 |
| µs to decode, before and now | 0.2, 0.3 | 0.3, 0.4 | 0.2, 0.5 | 0.3, 0.6 | 0.3, 0.8 |

So a live round costs about 1.3 µs more, or 1%, before counting the smaller writes and backups. The code is NumPy; a compiled loop was not tried.

## What must not be rounded

| option for setpoints | why not |
|---|---|
| Let the controller move in whole steps | The setpoint is the integrator, and part of every proof. That would be a new law. |
| Keep them exact | Two columns of about 6 bytes each. |
| Round them all | A held setpoint could creep unseen, and a store could be one commit old. |
| Keep a move exact if it is under a step | Under noise an estimated 8% of moves are. And rounding would depend on where a segment ends. |
| **Round only a setpoint that is free to move** | Chosen. `committed` changes in one round of 50, and a held setpoint never. |

The price is that one setpoint can be on record both exact and rounded, so the judge asks whether one value is the other or its rounding. An older commit is still told from a write that was out, as the first is on record exactly.

A share that is clamped at 1.2 would round to 1.2000008, and pass a limit of 1.2. So no value is rounded to, from or across a multiple of 0.001. That keeps about one in a thousand exact.

The judge finds the loads of a rig, or of the user's own plant, from the drops on its lines. Over a closed switch one step would be many times a rating, so those islands are not rounded.

Over 900 fuzzed runs under four policies were judged with exact and with rounded records. [Four differed](bugs/rounding-broke-the-asked-share.md), which is mended. In all others the promises, clauses, liars and incidents were equal.
In 8% the count of violations differed, as by 4,969 for 4,970: a value within a step of a tolerance can fall on either side.

## Never both on the disk

| option | why not |
|---|---|
| Write tables during the run, and delete segments | The backup would have to carry tables too, an island may lie in several hosts' logs, and a rejoin can overrule rows. It also adds Parquet to the round's CPU. |
| **Keep the log as the durable form, and let `gather` consume it** | Chosen. |

A run has at most 16 spans of at least 1,024 rounds, and more if one would pass 32,768. A segment keeps its key and outline, and says that its rows are in tables, so a stripped log cannot pass for a whole one.
Only a complete run is treated so. After a host's failure more logs may turn up, and all stay. At first claims and traces stayed in the log until the end, which gave a peak of 18.5 for the second run below.

The folder's size was polled every 0.15 s:

| run | log | peak | of that, stores | peak without stores |
|---|---|---|---|---|
| Tarnvale, virtual, 640 for 3,000 rounds | 9.7 | 17.0 | 3.2 | 13.8 |
| `fleet.py`, virtual, 200 for 12,000 | 11.6 | 14.8 | 1.2 | 13.6 |
| `fleet.py`, live, 120 for 8,000 | 12.3 | 19.8 | 4.1 | 15.7 |
| `surge.py`, virtual, 140 for 2,400 | 13.8 | 22.8 | 6.0 | **16.8** |

**Missed:** `surge.py`, with its many liars and swinging loads; and short runs, if their stores count. Those take 10 to 33 kB a controller however long the run is. `--spread`, dynamics and scores were not measured.

## Each column's encoding

On a live run of `surge.py` and on a soak, each column of floats was written split by byte, plainly, and with a dictionary. Splitting was best, or within 0.15 bytes, in all of `rounds` and `plant`.
A claim repeats for each neighbor, so claims are a fifth smaller if they are plain, and now are. That is about 0.5 of the 17.9 bytes in that run's tables, so it still misses 16. The rest is noise, which only a coarser step would shrink.

## Long pages

That last guess was wrong. A page of floats that are split by byte has eight parts with very different bytes. In a short page, zstd seems to give them all one code: the size falls by a tenth between pages of 16,384 and 32,768 rows, and little after that.
Newer PyArrow ends a page at 20,000 rows. That limit is now lifted, and a small island's blocks are joined into row groups of 32,768 rows, if one file and 4,096 rounds hold so many.

| bytes in the tables, from the same logs | before | after |
|---|---|---|
| `fleet.py` with dynamics, virtual, 136 for 3,000 rounds | 17.2 | 16.0 |
| the same for 17,000 rounds | 16.6 | 14.8 |
| `surge.py`, live, 1,000 for 2,400 rounds | 17.6 | **16.9** |

Writing costs the same. Brotli 4 would save 0.6 to 1.1 bytes more, for twice the CPU to write, and zstd 9 would save 0.4 for more than that. Neither was chosen.

A log is larger if time is slow, as it often is with `--spread`: a segment lasts 0.25 s, and costs some bytes for each controller however few its rounds. With 7 rounds in each, that `surge.py` took 19.6. Longer segments would lose more with a failed host.
