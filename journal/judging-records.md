# Judging from the records

The rules on `safe`, quiet, stalls and lapses have since changed: see [A verdict that cannot hide harm](verdict-and-harm.md).

The judge has three needs that pull apart. An hour of Tarnvale is 230 million rows a table, so it
must stream. The fuzzer judges thousands of small runs, so it must cost next to nothing to start.
And a controller is tuned against it, so a wrong verdict in either direction does lasting harm.

Figures are from a shared AMD EPYC machine under other load, so CPU time is given where it matters.

## Overlapping chunks, not running state

Most clauses look back: 200 rounds for the range, 100 for commits, 20 for silence. The obvious way
to stream them is a running state for each, carried from block to block, and each such state is a
place for an off-by-one at the seam. Instead every chunk repeats the last 256 rounds of the one
before, and a clause is a plain NumPy expression over rounds by nodes. For an island of 16 that is 6%
more work. Only what has no bound on its look-back keeps state: isolations, deadlines, and a node's
last row before a crash. A test judges one spoiled run whole and in chunks of 37 rounds.

The chunk size, on 30,000 rounds of Tarnvale with 8 workers, one run each:

| rows in a chunk | CPU | largest process |
|---|---|---|
| 4,096 | 32 s | 98 MiB |
| 16,384 | 18 s | 98 MiB |
| 65,536 | 18 s | 115 MiB |
| 262,144 | 24 s | 181 MiB |
| 1,048,576 (a whole island) | 28 s | 233 MiB |

Reading an island whole is slower as well as larger. Of the two best sizes the greater was kept,
because at 16,384 an island of 64 would spend half of each chunk on the overlap.

## Finding an island's rows

The first reader picked row groups by the minimum and maximum of the `node` column. The engines
write statistics for `round` only, so every island read every file: 15.8 s for Tarnvale on one core.
The verdict was right, which is why no test would have noticed. Reading the dictionary of the `node`
column instead depends on nothing that a writer may leave out. With that, and with NumPy arrays
taken straight from Arrow's buffers, it is 1.85 s. There is one path for all layouts, so a shuffled
table needs no code of its own; it costs about five times the time.

## A stall is neither held nor broken

On a crowded machine a live controller can miss 30 rounds that no event accounts for. It then wakes
as `joining` in a quiet island, and by the letter agreement is broken. There were three choices:

| treat the failure as | trouble |
|---|---|
| broken | It blames the controller for the machine. Deleting rows could also convict a sound run. |
| excused, as if the gap were a `pause` event | A controller that hangs would write its own excuse, and the run would exit 0. |
| inconclusive, for that promise only | The run has to be repeated. |

The third was chosen. In 159 small random live runs at slowdown 1, on overloaded cores,
45 were inconclusive and two broke a promise. Both breaks were real: a reinstated node that
isolated honest neighbors.

## Who was wrong

About 6,000 random virtual scenarios with overlapping events were judged, and the failures were read
by clause. The controller was wrong about slow detection of forgers, about suspecting a neighbor just
back from a cut, and about reinstated nodes that kept their false accusations. The judge was wrong
where a disk or an order outlasts its event:

- A slow write that starts in the event's last round ends after the event.
- A reinstatement waits for the observer's disk like an isolation, so the cleaned node is `suspect`
  meanwhile, and for good if that disk is full.
- An order must void what the cleaned node held, not only what was held of it.

One more error came from rereading, not from a run. A liar with `every = 100` has a deadline of 520
rounds. If the run ended sooner, catching it at once still counted as `not_exercised`.
