# Reading the promises against the judge

Version 0.2.0's judge had grown allowances that the promises do not give, most of them for cases that the controller
had since learned to handle. Nobody knew which were still needed. We read each clause against the code, removed every allowance
that we could, and judged fuzz seeds 84000000 to 84000499 before and after (controller of 5c4f6d0, and again of bf0544c).
None failed before. Two fail now, both on true shares beside a full disk.

## What went

| allowance | what it could hide | new failures |
|---|---|---|
| `range` rested for 200 rounds after its assumptions returned | 140 rounds of any estimate; `judged` was too low | 0 |
| `hijacked` on a node that was ever reinstated, if its observer had lately been paused, down or on a bad disk | a false isolation, however much later | 0, and 0 of 360 directed runs |
| a link to a reinstated node did not connect while the observer's disk was faulty | `suspect` for good, and the island was not whole | 0, but 7 of 360 directed runs; the controller was mended |
| lateness was never blamed on a link with a reinstated end | promise 4 on that link | 0 |
| a node that cannot commit was free of the 100 rounds | a setpoint that moves for good on a full disk, while `must_hold` excused it for standing still | 0 |
| a measured slow sync stopped that clock | more than a slow disk of the same length may | not in virtual runs |
| a held setpoint need not be the committed one on a slow disk | promise 3 | 0 |
| `must_hold` excused any frozen converter whose grid had moved | shares that the others could have matched | 2 |
| start-up counted as being cut off | an estimate drawn toward nominal in the first 200 rounds | 0 |
| `asked_share` could be off by 0.17 | now 0.094 | 0; at 0.073, 3 |
| a left-out liar could be `stale` while its link was down | promise 6's `suspect` | 0, once the controller was mended |
| a node at its own limit was not under 0.95, for `unseen` | an incident without a cause | 0 |
| an unsynced isolation within 50 rounds of a pause | promise 5 | 0 |
| `sensor_fault` in place of `joining` on a lost disk | promise 5 | 0 |
| an isolation from before the lie counted, even if it was then lifted | a second hijack that nobody caught | 0 |
| 10 missing rows on each side of a measured fault | a policy that slept | not in virtual runs |
| `[expect]` gave exit status 0 for an expected break, and 1 for an unmet bound | a scenario file that changes what 0 and 1 mean | |

Two verdicts were too harsh. A false isolation of a reinstated node also broke `durable`, as if it defied the order. And
outside the assumptions `faulty` on a lossy link was laid to lateness, though two broken voltmeters give the same picture.

## What stays, and why no controller could do without it

- **60 rounds of `range` after the assumptions return.** Two of three nodes spoof a reading, and the third must follow them, as it would
  honest ones. In the round of their reinstatement it has seen nothing new. Of 120 runs built to leave the assumptions and return,
  6 broke `range` with no grace, all from that round or the next. So some grace is forced. Its length is not: 60 is what the
  promise gives a mended sensor for the same reason.
- **`must_hold`.** Promise 5 forbids a setpoint to move without commits, and promise 3 without a neighbor. Equal shares fix all voltages but for
  a common offset, and a frozen setpoint fixes that offset. If it is over 0.01, or two frozen converters need different ones, no setpoints are right.
  The judge now computes this by a load flow, at the lines' stated resistance. Seeds 84000078 and 84000390 are the rest: the others
  could have followed the frozen converter, and do not.
- **A resolution.** Two converters whose shares differ by less than a step can read the same. Without the key nothing widens.
- **A lie that the network holds up, and an isolation that waits for its sync.** Promise 6's 20 rounds cannot be kept before the lie arrives,
  nor against promise 5. Meanwhile the liar must be left out.
- **A sensor fault that the stated errors can hide** must be named, but may be trusted again: see [the earlier entry](verdict-and-harm.md).
- **A node under `lost`,** though some of its rows survive. Verdicts are recorded as changes, so after a hole nobody knows what it holds.

## The outside checker

It now knows meters, which 196 of the 500 seeds have. On those seeds it disagreed with the judge for five reasons, all its own. It counted
a tripped converter's limit in the stir, which was the `judged` share that had once been 0.01 off. It forgot that reinstating an observer voids its
isolations, and that a liar can date its messages ahead. It timed and counted neighbors that had left. A sixth showed on real hosts: it read lost
verdict rows as `stale`, which was all that was wrong with seed 162 in [Real machines](real-machines.md).

Its IndexError on three hosts came from a folder in which no round had run. It now prints that run's own reasons. Why that run did not start is
unknown, since its folder was not kept.

## Speed

The figure of 5 µs a controller-round belongs to small runs on a busy machine. CPU time, with both versions side by side under load:

| folder | before | after |
|---|---|---|
| 80 fuzzed runs | 2.9 µs | 2.3 µs |
| Tarnvale, 12,000 rounds | 0.95 µs | 0.91 µs |
| an hour of 32 controllers, with a load profile | | 0.82 µs, 206 MiB |
| the same, with 40,000 measured faults | | 1.4 µs, 372 MiB |

The gain is from finding pieces once for alike stretches, running the load flow only where no other cause applies, and skipping columns that
never change; we did not time them apart. The profile is now flat. Its largest parts are decoding Parquet and, for a small run, parsing the scenario.
Storing chunks column by column made the reductions faster, but transposing cost as much, so it was dropped.

## Stored and live runs

Of 300 fuzzed folders that 199df50 wrote (seeds 0 to 299), 17 were `broken` before this audit and 18 after. The new one has true shares apart
beside a disk that cannot commit. The directed reinstatements also ran live, 45 of them on an overloaded machine, and none broke a promise.
