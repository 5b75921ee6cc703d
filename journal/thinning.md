# Thinning a soak to a budget of disk

**Problem.** Even at [10 bytes a row](small-records.md), a day of 640 controllers is 55 GB. The aim is a day in 20 GB, which is 3.6 bytes a row.

## What a thinned round is to the judge

| option | why not |
|---|---|
| Keep the judge's state at the start of each kept window | It is a graph of NumPy objects, and would have to open in every later release. |
| Keep the island's outcome, and let `verify` repeat it | `verify` would check nothing. Also, the running judge starts an island again from the log whenever a fact is revised, so it meets thinned rounds itself. |
| Keep envelopes and hashes of the thinned rounds | No clause can be judged from an envelope, and a hash of rows that nobody has proves nothing. Not built. |
| **Count them like a measured stop of the whole island** | Chosen. That path existed, demands nothing, and keeps the marks, which are never thinned. |

So whatever the judge found must lie in kept rounds. The judge does not list those rounds: it words only the first few failures. Instead its counts are compared before and after each step, and a step in which any changed is kept, with 512 rounds on each side.
That is 256 rounds to judge and 256 of history. A promise's first test counts too, or a thinned run could turn `held` into `not_exercised`.

The price is that `verify` has harm, margins and settling times only of the kept rounds. Keeping each new extreme would mend that, at an estimated 13% of an hour's rounds.

## Who thins

The order is an observation in the log, behind the rows that it names. Each judge process rewrites the closed files on its own disk, so a backup shrinks with no new message between hosts, and at idle priority.
A segment keeps its key and says which rounds it gave up. `gather` applies the orders too, so any mix of thinned and whole copies gives the same folder.
A host holds an order back until its backup has the log. Without any backup it therefore thins nothing.

Thinning starts at 55% of the budget and goes down to 45%, as the tables are up to 1.3 times the log. The first version forgot the stores, and made the tables of a small log all at once: 5.9 MB for a budget of 4.5.

## Checks

Over 120 fuzzed runs were stretched to ten times their length, under `screened`, `trim` and `threshold`, and run with no budget and with the least. About 70% of them lost rounds.
Promises, violations, liars and incidents were equal in all. Two things were not, and were mended:

- Just after a thinned span, estimates seemed outside a range whose readings were gone. That was excused, but counted.
- A liar's rounds to isolation were 515 for 1,776, because its neighbor seemed to have been away.

Both were then run again only on six of the seeds that had differed. The cost of a round was also five times too high, since it was divided by the kept rows alone.

Two false passes were found later, by a model that tested the product from outside. A gate passed a bound on `harm.share_max` whose worst round was thinned; such a bound is now inconclusive.
And `verify` called a run held whose slow code had missed 14% of the rounds, in short gaps that are no finding. Rounds that were not on time are now kept.

| run | budget | peak | kept |
|---|---|---|---|
| An hour of 64 controllers, virtual, with moving loads and two lasting liars | 83.3 MB, which is 3.6 bytes a row | 66.4 MB, and 175 MB of memory in the largest process | 18% |
| 13,000 rounds of 24 controllers on three loopback hosts; one was killed and wiped in round 9,716 | 3 MB | 1.1 MB of logs on each host before the kill, its copy of another's included; 3.2 MB in the final folder, with the logs | 26% |

The second held, and `verify` matched its verdict. In a repeat of 9,000 rounds whose verdict the hosts' own judges gave, every promise was again as in `verify`. An hour of 640 was not run, nor a live hour, nor a budget with `--spread`.

## A live soak

`experiments/soak.py` gives a run 3.6 bytes a row. Its first live try, of 96 controllers for 8 minutes, peaked at 30.0 MB for a budget of 16.7.
Time had waited for about 50 ms a dozen times, and each of those kept 1,400 rounds or more for good. Such a lag bears on no promise, only on `real_time`. So it is no finding now, and `verify` does not call a thinned run real time if it has ever lagged.
After that, 128 controllers for 12 minutes peaked at 23.7 MB of 33.3, and held. From the second quarter to the last, the launcher went from 159 to 160 MB, and the judge from 157 to 163.

At full size (f46eca6b), 640 controllers ran for an hour on 8 cores of a busy machine, and held. The folder peaked at 670 MB of 833, and `verify` agreed on the 14% of the rounds that were kept.
The memory of the launcher and the controllers was flat. The judge's was not, though the script's check passed, since it compares only the second quarter with the last.
It rose from 300 to 1,030 MB in the ninth minute, after other programs had slowed the disk for 45 s, and ended at about 1,100.
Finishing the folder took about 50 s, in which the resident sizes of the judge and its workers summed to 9.9 GB at most.

The hour was run again at e116b2b8, once the judge [folded its slow syncs](judge-cost.md#folding). To repeat the accident, a preloaded `fdatasync` delayed each sync of a store by 0.3 s, for 45 s of the ninth minute.
The run had 61,176 slow syncs and 2,437 changes of pace. Other programs shared its cores in the first minutes, and time fell up to 50 s behind before it caught up. It held, and `verify` agreed on the 12% of the rounds that were kept.

| one run each | f46eca6b | e116b2b8 |
|---|---|---|
| the folder's peak, MB | 670 | 572 |
| the judge before the slow disk, after it and at the end, MB | 300, 1,030, 1,100 | 288, 294, 294 |
| finishing: the resident sizes summed, GB | 9.9 | 3.0 |
| the same, with shared pages counted once | not measured | 1.4 |

The judge's new figures are medians of four minutes. Its peaks rose from 312 MB to between 386 and 457 from the ninth minute on. Thinning began at about that time too, and I did not find out which is the cause.
The script now compares the first quarter with the last.

A soak of 96 controllers for three minutes, with the same slow disk, peaked at 9.0 MB for a budget of 6.3. It had passed that before the disk was slow.

## Events

The limit rose from 100,000 to 2,000,000. Measuring a live island's faults walked all of the fleet's events, and now walks the island's own.
150,000 events on 100 islands ran to a verdict in 113 s on two shared cores, with 530 MB. A million loaded in 1.8 GB, and that run was ended at 40% on an overloaded machine, having taken about 20 s of CPU for each island.
What is left grows within an island: each restart of a node, and each chunk that is judged, walks all of that island's events.
