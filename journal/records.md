# Records: rows at fixed places, spooled through memory

The files that the launcher wrote are now a log: see [log.md](log.md). The three experiments named here are at 199df50.

A controller's rows must survive SIGKILL at any instruction, cost little, and never hold up a round.
An hour of Tarnvale is 230 million rows a table.

## Where a live row goes

One row with cold caches, median wall time, from `python experiments/record_costs.py RUN SCRATCH` on a
busy AMD EPYC virtual machine. Reading the clock accounts for 1.1 µs of each.

| option | µs |
|---|---|
| a mapped, nameless file in memory (the spool) | 6.2 |
| a mapped file on the disk | 8.6 |
| `write()` | 11.5 |
| SQLite without syncs | 46.6 |

The mapped file came first (`experiments/mapped_log.py`), on the belief that a write to the page cache
never waits for the disk. It does: the page fault updates the inode, and that waits while ext4 commits
its journal. The development machine has no journal, so nothing showed there.

`python experiments/slow_disk.py SCRATCH PROCESSES 40`, on two-core virtual machines with a throttled,
journalled ext4. Each process commits twice a second, and the file system is synced every 2 s, as in a
run on several machines. Each option had a third of the processes.

| disk | median sync | spool | mapped file | `pwrite()` |
|---|---|---|---|---|
| 20 operations a second, 6 processes | 421 ms | 0 stalls, worst 3 ms | 29, worst 3,581 ms | 43, worst 3,581 ms |
| 200 a second, 60 processes | 302 ms | 0 stalls, worst 3 ms | 128, worst 502 ms | 312, worst 499 ms |

A stall is a row that took over 10 ms. Without the periodic sync the stalls were few, at most 200 ms
long, and in one of two runs the mapped file had none.

**Chosen: the spool.** The launcher copies it to disk and frees its pages. A ring would be smaller, but
when the disk falls behind it must either drop rows or block; a sparse file just grows. The price is
that a SIGKILL of the launcher loses the rows since its last copy.

Rows lie at their round times 48 bytes. A restart then needs no recovery, a copy to another machine can
be repeated, and a block of a table is a transpose, with no sort.

## Encoding the tables

`rounds` and `plant` of a virtual Tarnvale run together, for each controller-round, from the same
`record_costs.py`. All keep float64.

| layout | codec | bytes | write, µs | read, µs |
|---|---|---|---|---|
| PyArrow's defaults (dictionaries everywhere) | snappy | 80.2 | 0.94 | 0.13 |
| plain floats | none | 76.1 | 0.14 | 0.05 |
| plain floats | zstd | 56.6 | 0.30 | 0.17 |
| **floats split by byte** | **snappy** | 51.5 | 0.11 | 0.07 |
| floats split by byte | zstd | 45.9 | 0.18 | 0.08 |

Noisy floats looked incompressible, and the first version stored them plain. But values near 1.0 share
their top bytes, and splitting by byte lets even snappy remove those for nothing. The defaults spend
their time on dictionaries that overflow.
