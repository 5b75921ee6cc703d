# Checkpoints for the judges

## The problem

A backup, a host that restarted and an island that got late data all began at round 0. Ten minutes of one host's 500 controllers are 30 million rows, or over two minutes of CPU.
So the verdict could not come within 10 s of a late failure.

## Options

Only the last was built. The others' figures are estimates.

| option | why not |
|---|---|
| The backup judges along with the host. | It doubles the judge's CPU in every run, and does nothing for late data. |
| Begin a few hundred rounds back, with no state. | Isolations, duties and counts reach back without a bound. |
| Send a file with the judge's whole state to the backup. | It needs new messages, and its own second copies. The 540 rounds of rows in it would add a quarter to the bytes sent. |
| **Put the progress alone into the log, and read the rows again.** | Chosen. Whatever has the log has it: a backup, a wiped host, and the cold judges of `gather --hosts`. |

A checkpoint of an island of 8 to 16 takes 6 to 9 kB, and one comes every 4,000 rounds. It grows with the island's events, to 70 kB after some hundreds, so the next is due only after five rows for each of its bytes.

## Why it cannot change a verdict

A checkpoint names the segments that it has seen, and has a digest of the facts before its watermark. It is passed over if the log lacks one of those segments, if another has rows from before it, or if the facts differ.
The last two are the tests that a running judge makes at each step anyway. Only the very same build reads one, so it is no part of the format, and `verify` reads none.

The progress is pickled, because a typed form of each of twenty classes would be the judge written twice. A log may come from anybody, so the reader builds only arrays and the judge's own classes.
What `learn` works out is left out, and worked out again.

## Three more things grew with the run

- **A lost host's empty rounds** were judged only at the close. The backup now judges them as its own rounds pass, unless it has heard that host run on.
- **The start of the outage changed at the close,** from the log's date to the last row, which would have sent the judge back before all those rounds. A gap that still lasts now counts as one that reaches the end.
- **Finding an old segment** read the whole log. It now reads that segment's file.

A host on an empty disk also waits until its log has stopped coming back, or it would first judge all earlier rounds as lost.

## What was measured

`experiments/judge_as_it_runs.py lost`, with 144 controllers on three loopback hosts that share three cores, one run each. Each verdict equalled `verify`'s.

| rounds | a host is killed at | s from the last round to the verdict | the backup's judge, MB |
|---|---|---|---|
| 3,000 | half | 0.7 | 126 |
| 30,000 | half | 0.8 | 128 |
| 3,000 | 150 rounds before the end | 1.5 | 108 |
| 30,000 | the same | 1.3 | 113 |

With a checkpoint at every step, the whole verdict was compared with `verify`'s:

| runs | differ |
|---|---|
| 2,000 fuzzed, under all policies in turn (seeds from 500,000): by the judge that followed, and by a new one that is given the log with its checkpoints | 0 |
| 100 live on three hosts, with one killed, restarted, wiped, frozen or cut off. In 90 a judge went on from a checkpoint. | 0 |

## What is left

- In strict time the judge gets only idle cores. On a machine with none, it falls behind, and so do its checkpoints.
- A cold judge still reads the whole log once, for its outlines.
- A host that restarts judges its own outage's empty rounds.

## A bound on the outcome

Two parts of an island's outcome grew with a bad run's rounds. Over 2,000 bins of lateness are now merged, which moves a percentile by under 0.5%.
At most 300 incidents are listed: each kind's first, and then each kind's worst in turn. The rest are counted, and the promise is judged by all.
With both full, an outcome is under 24 kB as sent. It still grows with the island's own events, and with each time that it leaves the assumptions.
