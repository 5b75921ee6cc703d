# No round is skipped

## The problem

A takeover went on from the last confirmed round. A host that came back on its own disk did not: it kept each store that was ahead of its log, and began after the newest write. The rounds between had run once, and had no rows. The judge allowed 2 s of them for each resume.

Models that tested 0.5.0 showed what that costs. A break of `range` in those rounds was `held`. A load peak that trips a line for good never ran, although `events` listed it. A replay with sound code broke `durable`, as it had to copy the live run's stores over its own. A model that reviewed the design traced most of the judge's allowances for outages to this one choice.

## The options

| option | outcome |
|---|---|
| Keep the newer stores, and call every such run inconclusive. | Not built. It is true, but each kill would cost the verdict. |
| Run the rounds again, and keep only the newer isolations. | Not built. A node would then hold a proof of a lie that is yet to be told, and the experiment would differ from one without a kill. |
| **Put the stores back as the log has them, as a takeover does.** | Built. |

The old reason against it was that no store may be rolled back. But nothing of an unconfirmed round has been shown to anybody, and `crash` events test the real disks.

## What follows from it

- A gathering takes each store from the log if that is whole. A later copy on a disk has writes of rounds that do not count.
- A segment no longer carries the writes of later rounds, and a tape no longer carries stores.
- A folder of 0.5.0 in which a resume skipped any round is inconclusive, unless a promise broke. The rules that keep `durable` from breaking falsely in such folders stay in the judge, since older folders need them.

## What I got wrong

I took it that no gap meant that every round was judged. But a restart is listed as a fault from the round before it, and the judge took each node for absent in that round. An estimate of 1.2 there was still `held`.
A fault of no length would be cleaner. I did not build it: a dozen clauses begin their counts anew because a node was away for a round, and the tables of stored logs would change. So the node still counts as away, and the clauses about a single row look at `answerable`.

## How it was checked

Seven random runs of 420 rounds were each killed or given notice three times: four on one host, two with `--spread`, and one with an island on each of two hosts. Each had a hijack, a load step and a crash within 25 rounds of a kill, and three had a false isolation just after one.
All had each round once and the expected status, matched `verify`, and replayed identically. The machine was too busy for more.

## What it costs

A resume runs up to about half a second of rounds again, or more if the log's disk was slow. It also rewrites the stores on its own disk.
