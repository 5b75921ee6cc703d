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
- `cpu_seconds` used to include writing the tables. A pure function cannot time itself, so it no longer does. Gathering
  takes about 1.1 µs for each controller-round, which figures of CPU from before and after must allow for.

## What it costs

Compiled at 53b8dc6, at load averages of 60 to 95 on 32 cores, so the ranges are wide.

| what | time |
|---|---|
| `run`, virtual, 6 controllers for 400 rounds, no report; 199df50 in turn with it | 0.7 to 1.5 s; 1.2 to 1.8 s |
| `verify` of that | 0.7 to 1.0 s |
| `run tarnvale --engine virtual --workers 6`, no report | 9.5 and 10.0 s |
| `verify` of that | 2.4 and 2.6 s, of which digests take under 0.2 |
| gathering a killed live Tarnvale, 1,425 rounds in 54 MB of log; with 6 workers | 2.3 and 2.5 s in 186 MB; 1.5 and 1.7 s |
| `api.record` of 5 rounds, median of 40: 199df50; now without syncs; with them | 18 to 48 ms; 40 to 71; 95 to 118 |

The last row is a loss. At a load average near 30 it was 16 ms against 27. The profile is flat: four more tables, five
more folders, the log and the manifest. A campaign of very short runs pays that for each.

## Killed at random

90 virtual runs got SIGKILL, SIGINT, SIGTERM or SIGHUP at a random time, or had just ended, and then a `gather` that was
itself killed. After a second `gather`, 88 had no broken promise, and their `rounds` and `plant` were an exact prefix of
the undisturbed run's. The other two had died between writing `scenario.toml` and `run.json`, and were taken for no run
at all. Both files are now written together.

Copying a mounted ext4 image shows what a power loss leaves. Three live runs, copied 0.1 to 2.3 s after they announced
an isolation, all kept it with its evidence. Virtual runs keep what their last sync covered, which in their first 2 s is nothing.
