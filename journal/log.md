# The log, gathering and the manifest

## The problem

At 199df50 each engine wrote tables its own way while it ran, and a Parquet file is unreadable until it is closed. A
SIGKILL, a closed terminal or a full disk left raw files that nothing read. Nothing said which files a folder should
have: deleting the last file of two tables turned a broken run into "No promise broke", and 141 of 160 flipped bits
changed data and stayed `held`. The reader asked for page checksums that no writer had written.

## The design

A run only appends segments to a log. `gather` is a function of the set of segments, and writes everything else. So an
ordinary run and a recovery take the same path, and recovery is tested by every run. The virtual engine treats each
island as a host.

**Encoding.** `python experiments/log_costs.py tarnvale 2000`, compiled, on one core of a machine with a load average
near 30. For each controller-round, with its converter's row:

| rows | bytes | CPU, µs |
|---|---|---|
| as they are | 96.7 | 0 |
| LZ4 | 68.9 | 0.085 |
| zstd level 1 | 56.1 | 0.168 |
| split by byte, LZ4 | 45.5 | 0.082 |
| **split by byte, zstd level 1** | 43.8 | 0.127 |

The split gains more than the codec, and makes zstd faster, which was not expected. LZ4 would do nearly as well; zstd
stays because bytes on a lossy network are the scarcer. A whole segment, notes and stores included, took 0.22 µs to
encode and 0.13 to decode, beside 14 for the run.

**Flat memory.** Each frame's head gives its first round and its range of islands. Frames are taken by first round, so a
block is complete once the next frame starts after it. A task takes up to 16 islands, and undoes the split for those
alone. Compressing each island apart would save decompressing a live segment once for each task, but makes an index
with an entry for each island and segment, 3.6 million for half an hour of 1,000 spread controllers. It was not built.
The index of segments, the verdicts and the hosts' observations do grow with a run.

**Claims** were capped at 3,000 rounds because each went through Python at the end. That left 90% of a long hijack's
exported features null, which gave the label away. They are now fixed rows in hex among the notes, and a block of them is
one regular expression and one NumPy view.

**Virtual segments** end by the wall clock, and each holds all stores, which live only in memory. The tables do not
depend on where segments end, so runs still repeat bit for bit. The log is synced every 2 s, and a short run's never.

**The manifest** is in `sha256sum`'s format, so it can be checked without this program. Page checksums alone would miss
a lost file, a footer and `scenario.toml`. Its own digest is its last line: without that, a flipped bit in it is
blamed on an intact file.

## Wrong guesses

- Eight threads were to speed up the digests. On Tarnvale's 640 small stores they took 0.39 s, and one thread 0.09 s.
  Only files over 1 MiB go to threads now.
- "Gathering can always be repeated" lost data in the first draft: with the logs deleted by hand to make room, it
  replaced good tables by empty ones. Tables whose logs are gone are now replaced only from a whole set of logs.
- `cpu_seconds` used to include writing the tables. A pure function cannot time itself, so it no longer does. Figures of
  CPU from before and after differ by that much: see the table below.
