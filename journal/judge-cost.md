# What the judge and the log cost

**Problem.** The judge took 5 to 6 µs a row, where the prototype took 1 to 3. A profile gave over a third of that to getting rows out of the log, and under a third to judging them.

Most figures replay saved logs through a judge. The machine was busy, and single runs differ by a fifth. Every version gave the same findings and figures.

| three runs each, in turn | before | after |
|---|---|---|
| `fleet.py`, 496 controllers, live, µs a row | 5.0, 4.1, 4.2 | 2.8, 3.2, 3.1 |
| `surge.py`, 280 controllers, live, µs a row | 5.9, 5.4, 6.0 | 4.4, 4.0, 4.4 |
| 30 fuzzed runs, which take about 15 s to simulate, s | 3.3, 2.9, 3.0 | 2.7, 2.4, 2.6 |
| one island of 16 with 1,542 events in 60,000 rounds, µs a row, one run | 20.4 | 9.6 |

## What helped

- **Parcels.** A segment became an object for each node, of 25 rows or fewer, and its claims and traces went back into hex only to be parsed again. An island's part now stays arrays. This alone took the first log from 5.2 to 3.2 µs, in one run each.
- **Less work at each step.** A host's witness is made once for all its islands, outlines are united only when a step is due, and counts that are all zero are skipped. On these short runs the gain is within the noise. The first two grew with a run's length.
- **Many events.** Each step goes through all of an island's facts. The duties of hijacks and repairs that are over are now kept, which were 29% of that profile.
  And an island with many facts is judged in longer steps, of 20 rows for each and at most 1,600 rounds. So its findings can show 12 s later. The cost still grows with the events.
- **Scores** are binary rows, packed like claims. With one for each link and round, a virtual run of 32 controllers for 6,000 rounds took 15.2 to 16.7 s of CPU, and now 7.9 to 8.8. Without scores it takes 5.3 to 8.1. The table has the same bytes.

## What did not, or was not built

| | |
|---|---|
| A chunk's arrays by column | I expected much, as reductions over 16 nodes are slow. 3.0 and 3.2 µs, against 3.2 and 3.6: within the noise. Dropped. |
| Longer steps for every island | Not built, as a broken promise would show later. |
| Forgetting events that are long over | Not built. Isolations, liars and load steps are summed up at the close by the whole timeline, and each would need a second form. |

What is left is flat: no line but zstd's has over 2%.

## A slow disk

In a soak of 640 controllers the disk was slow for 45 s, which logged 176,000 reports of slow syncs. The judge went from 300 to 1,027 MB, and stayed there.
Each sync searched all of its island's faults, and each island all of the host's reports. Without those two searches, replaying six of the islands takes 35 s of CPU where it took 56, in one run each.
A timeline now keeps one row of what no stretch changes, which takes an island's from 3.5 to 0.9 MB. That explains only about 100 MB of the growth.

### Where the rest was

I took it for the reports. They were the smaller part: most of it was rows. With 1,270 slow syncs an island is judged in steps of 1,600 rounds, for good, and it kept each step's rows until the next.
The soak had thinned the slow rounds by the time that I looked, so its log showed little growth. The replays below put the same reports among later rounds. All are single runs on a busy machine.

| what was held | why | now |
|---|---|---|
| The rows of the last step, once judged | The 256 rounds that the next chunk needs were views of them. | They are copied. After a step of 2,000 rounds, two small islands hold 354 kB of rows where they held 1,170; after steps of 400, 355 where they held 591. |
| 180,420 reports of 50,836 syncs | A sync is told again every 10 rounds, in case its process is killed. | A report is dropped once a longer one of the same sync follows. 56,202 are left, and the outlines take 18 MB where they took 41. The recorder does the same within a segment, which would have left 98,000 in the log. |
| Earlier steps' lists of all observations, 12 MB in a replay of three islands | Three caches of bound methods made cycles, which waited for a full collection. | No cycle. A judge that was replaced is collected at once. |
| Freed pages | The judge keeps them, to save faults. | Given back after each step: 188 against 277 MB after a backlog, for the same CPU. It does not lower a peak. |
| Two effects for each sync, and a table of zeros: about 1 MB an island | Nothing dropped them. | Dropped once the timeline is made. |
| 1,785 reports of a lag in 26 minutes | Each kept its segment's outline. | Only the peaks and troughs are kept, 711, which give the same worst lag and time lost. Where time waits, no chunk goes through the paces. |

| RSS, MB | before | after |
|---|---|---|
| 10 islands, until the slow disk | 198 | 165 to 181 |
| the same, after it | 316 to 322 | 216 to 244 |
| 40 islands, after the slow disk and a copy of it | 788 | 393 to 546, and level for 32,000 more rounds |

CPU is the same: 53.6 and 53.0 s for the ten islands. In these replays, and in one of the log as it is, each island's result and the run's info have the same bytes before and after.
So have the conclusions from 20,000 drawn logs of syncs and lags, united from three holders that each lack some segments.

| not chosen | why |
|---|---|
| Short steps again, once the disk has been fast for a while | Tried. It holds fewer rows, but each step goes through all syncs: 172 s of CPU against 123. |
| One record for a node's whole slow spell | Each sync's own length sets what is excused, so it would not say the same. The 45 s take only 1 MB of the log's outlines. |
| Merging the outlines that have only paces | Two holders would merge differently, and their union would have some twice or not at all. Dropping what a later report implies is safe in any order. |

### Folding

After that, each distinct sync still stayed as a report, a fault and two stretches of the timeline, and each change of pace kept its segment's outline. Every step went through all of them.

- **Slow syncs are one array for each island.** They cut no stretches. A chunk lays out those of its own rounds, and the few clauses that look further back do so for one node. So they no longer lengthen an island's steps, which was what held the rows.
- **What a step is done with is folded:** paces, lags, overruns, and the syncs that the island's judge has taken. They leave the outlines, and are kept compressed. They come back for the verdict, and for an island that is judged anew.
  At the close the facts are worked out again from all of them, so a mistake in folding would cost only time.
- **The watermark waits up to 256 rounds for a sync to end.** Its length is a fact, so each long one had revised its island, which was then judged again from a checkpoint.

A live log of 128 controllers and 30,000 rounds was replayed, three times each in turn on a busy machine. In one copy, each controller's syncs took 7 to 60 rounds for 26,000 rounds, which makes about 65,000 slow syncs. I did not time the three changes apart.

| | 1d8676b3 | 72034954 |
|---|---|---|
| slow disk: MB after a tenth of the run, and at its end | 129, and 245 to 246 | 131, and 141 |
| µs a row | 21.0, 21.1, 23.0 | 4.1, 4.1, 4.4 |
| times that an island was judged again | 129 | 0 |
| the close, s | 4.5 to 5.5 | 1.1 to 1.5 |
| the log as it was, with 1,123 changes of pace: MB | 129, and 139 | 131, and 134 |
| µs a row | 3.2, 3.2, 3.3 | 2.9, 3.0, 3.2 |
| `surge.py`, 1,000 controllers, µs a row | 2.7, 2.9, 3.0 | 2.9, 2.7, 2.6 |

200 fuzzed folders, with drawn slow syncs and delayed isolations, gave the same summaries before and after. At first one differed: I had counted a full disk as an endless sync, which excused an isolation for good.

| not chosen | why |
|---|---|
| Dropping old syncs | A lost disk may later ask whether a neighbor had time to store an isolation hours before. An array takes an estimated 100 bytes a sync. |
| Steps of 800 rounds | 2.8 to 3.3 µs a row, against 2.9 to 3.2. I had expected a third less. |
| Rounding, packing and unpacking in C: `experiments/native-columns.patch` | The same bytes. Encoding took 0.91 µs a row for 1.01, and decoding 0.41 for 0.56, in one run each. That is about 0.3% of a live round, for 110 lines of C. |
| Judging a virtual run while its tables are made | Not built. In a profile of `gather`, reading the tables, digests and scenario back is 12%. A judge would have to be carried from one span's workers to the next, and the verdict would no longer check the files. |

**What still grows.** The close unfolds everything, since `faults.parquet` lists every sync and `run.json` every pace. That takes about 15 µs for each slow sync.

## Does the judge cost rounds?

120 controllers on three cores of a busy machine, in strict time. With the judge, at 2.8 to 3.6 µs a row, 0.10, 0.51 and 0.49% of the rounds were missed. With its process stopped, 0.01, 0.52 and 0.26% were.
That shows no clear effect, and rules no small one out.

## `gather`'s memory

An index held objects for each segment, and every change of pace kept an outline. The index is now packed into 70 bytes a segment. A gathering has all segments, so it can also join the outlines that only observe, which a judge [cannot](#where-the-rest-was).

| peak of Python's heap, kB, for two small islands | before | after |
|---|---|---|
| 10,000 and 400,000 rounds, in segments of 500 | 1,660 and 2,296 | 1,654 and 1,942 |
| 2,500 and 25,000 rounds, in segments of 25 | 1,423 and 1,902 | 1,385 and 1,502 |
| the same, with a lag and a change of pace in each | 1,542 and 3,188 | 1,416 and 1,762 |

So a segment takes 130 bytes where it took 530, and 380 with a change of pace where it took 1,830. That is 2 to 6 MB for an hour of one host.
