# The campaigns on the new law

[A later entry](range-and-strides.md) limits what the links vouch for, and says which breaks of `range` no rule can mend.

[A later entry](self-doubt.md) traces and mends the two new kinds of the second 5,000.

## The problem

Each repair of the law was checked on the seeds that had shown the fault. Only seeds that nobody had seen could say what is left.
docs/fuzz.md has the table of the last campaigns. This entry has the one before, and what each showed.

## The first 5,000

`gridsieve fuzz --start 61000000 --seeds 5000` at 0ff383d failed 33 times: 23 in `agreement`, 6 at a bus, 4 in `caught` and 1 in `durable`.

The break of `durable`, seed 61000645, needed three things at once. A commit on a 50-round disk landed while the node held its setpoint, so the node
did not adopt it and meant to overwrite it. The disk was full by then. From there on the node reported a `committed` that its store no longer had.
The missing invariant was that `committed` is what the disk holds whenever promise 3 does not forbid the move. The node now adopts such a commit when
its hold ends (62e0985). A node that holds to the end on such a disk still reports the older value, since it may not move.

## The second 5,000

I expected fresh seeds to be clean in the four gravest promises after that. They were not. From 71000000, 40 failed, and two are of kinds that the
first 5,000 did not have. Both are strict `xfail`s in `tests/tools/fuzz/cases`, and neither is mended.

- Seed 71004526 has no fault and no liar, and a lag of two rounds. 29 rounds after one load grows fivefold, a healthy node doubts its own sensors, and is
  `faulty` for 103 rounds. Its voltage is turning from falling to rising then. I suspect the test for a step in the mean residual, and did not confirm that.
  The soak has the same lag and no false alarm in 1.25 × 10⁹ link-rounds, but its loads only step by 0.4 to 1.6.
- Seed 71001017 sends one round of `garbage` at 10% loss. Three neighbors isolate the liar at once, and the fourth only leaves it out, 8 rounds later.
  `garbage` sends several datagrams, and `lies.parquet` counts the lie as delivered if any arrives, even one without a valid tag. That would make this
  a fault of the record. I did not confirm which datagrams arrived.

So a kind that shows once in 10,000 scenarios can hide from any one campaign.

## What the released version's scenarios show

22 of them fail, against 18 under the census and its looser judge, and a target of 10. The new law is no better there. Its gain is under liars that
know it, and on real converters (small-law.md).

## A choice that is still open

The interval that neighbors vouch for (law-repairs.md) mended three regressions of `agreement`. The second review then broke `range` through it,
with a mended sensor and a new liar. I kept it, because four other attacks break `range` without it, most through the same gap: who is
compromised changes within a reading's life. One rule for that gap is what is needed.

## After the repairs and the judge's audit

| commit | first seed | failed, of 5,000 | `range`, `hold`, `stale`, `durable` or a plain lie | the search: 1, 3 and 7 liars |
|---|---|---|---|---|
| 9fb4334 | 90000000 | 42 | 0 | 18, 11, 395 |
| 85ca371, without the eased share | 91000000 | 54 | 0 | 5, 36, 485 |
| c30d28c | 92000000 | 47 | 0 | 9, 54, 414 |

No search broke one of those four either, or overloaded a converter without a cause. With one seed of the search a row, its counts vary more than the commits do.
199df50's scenarios fail 44 times at 85ca371, where they failed 22. True shares apart went from 2 to 21, and 19 of those have a full disk, which the judge used to excuse.
Seed 92001938 holds a converter at a share of up to 1.5 between rounds 447 and 556 with no cause. [A later entry](last-kinds.md) traces that. Its first failure, of `agreement`, shrinks to seven crashes and a full disk on a tree of 31 nodes.

Of the `garbage` case, only the attack changed. A neighbor had got an untagged datagram and a well-formed one dated ahead, and an honest network can bring both.
Each sealed datagram now carries a false estimate too. So the attack is easier to catch than it was, and a wild round number alone is no longer among its datagrams.
