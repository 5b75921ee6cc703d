# A restart changes nothing in the experiment

## The problem

Four models that tested 0.5.0 each found that a verdict depended on whether the run's machine had been taken away. Seven `resume` methods rebuilt the plant from its last row, which is rounded and was made for the judge. What the row lacked was reset: transients, lags, shedding timers, stuck contacts and every random stream. The cut-out's timer and all that an attack had learned went with the controller's process.

The launcher picks the last confirmed round after the fact, so the state must be had for any round.

## Options for the plant

| option | result |
|---|---|
| Add the missing columns to the row. | Not built. It is how the seven methods came about, and the next field would be forgotten too. |
| A checkpoint in every round. | Measured at 0.38 ms for 24 controllers, whose step takes 9 µs. Kept only for a rig and a user's plant without snapshots, which cannot run a round again. |
| A checkpoint now and then, and the logged rows since. | Not exact: rows are rounded to 2⁻¹⁸, and lack the cut-out's commands. |
| **A checkpoint each 256 rounds, and each round's exact setpoints.** | Chosen. |

The inputs also name the orders that the plant has read since the round before, so an order that came late is late again. Events that are still to come are no part of a checkpoint. A new plant is given them, and is moved on to the checkpoint's round before its fields are written.

A checkpoint for each segment would have cost as many bytes as the setpoints, and would still have needed those since.

| controllers | dynamics | step, µs | inputs, µs a round | checkpoint, ms | bytes a controller-round: inputs | checkpoints | restore, ms |
|---|---|---|---|---|---|---|---|
| 6 | no | 3 | 2 | 0.24 | 7.5 | 2.7 | 2 |
| 24 | no | 9 | 2 | 0.38 | 6.5 | 1.6 | 6 |
| 24 | yes | 235 | 5 | 0.93 | 6.5 | 3.5 | 66 |
| 200 | no | 69 | 6 | 1.7 | 6.3 | 1.2 | 34 |
| 200 | yes | 19,000 | 43 | 5.5 | 6.3 | 3.0 | 4,700 |

These are single measurements of a build with `-O1` on a busy machine, with setpoints that move in every round. The bytes are much beside the 10 to 14 of a log without them. So only a run that can go on pays: one with `--resume`, or on several hosts. A run folder has none of it.

## One walk for all fields

`system/fields.py` walks an object's attributes, by `__mypyc_attrs__` where it is compiled. A class can only opt a field out. The result is plain values by path, and is written into an object that was built in the usual way. So nothing in a log can name a class or run code, as a pickle could.

librt's generator does not show its state. A stream therefore counts its draws and repeats them. It takes a new seed after each 2²⁰, which bounds that work and leaves the draws of short runs as they were.

mypyc crashes on `isinstance(value, vec)`, which the uncompiled tests did not show.

## Attacks and the cut-out

An attack cannot run its rounds again, since its inputs are its neighbors' datagrams. So its fields are read in each round in which its malware is awake, and those that changed travel with the store's pages. That takes 25 to 110 µs. `replay` takes 2 µs more for each round of its `age`. Its tape became a ring, so that one entry changes in a round.

What belongs to the controller's life starts anew with it: the gates that neighbors gave, readings that are held back, and the second controller of `frame`.

A plug-in gets the same walk, in which a message counts as a plain value. Half a state is worse than none, since a flag could say that an object exists which does not. So one that holds anything that cannot be saved starts wholly afresh, with a note.

My first walk knew an object by where it was found, and passed over anything that could be called. A model that tested it lost a counter in an object with `__call__`, and an attribute that had been pointed at another object. It also got floats back as whole numbers. Now an object is known by where it was just after `start()`, and whatever the walk cannot see into is refused.

## A user's plant

One whose snapshots had ended went back to the last, and skipped the rounds since. Starting it afresh would have been documented, but the tester's sag would still never have come. It now runs all rounds since its last snapshot again, however many. The roll call at first took that for a hang, so each of those rounds now counts as progress.

## On real processes

38 drawn live runs of `tests/together` were killed or given notice, 23 on one host and 15 on several. Each of them had a verdict equal to `verify`'s and an identical replay. One then failed the test's own balance of energy, which went by the round that a late order had asked for. The test now goes by the round in which it ran. The other 37 had 94 restarts, and each round once. Of them, 19 held, 11 broke a promise and 7 were inconclusive.

A replay restores its plant as the live run did, so it cannot show a wrong restore. So 20 of those runs were also replayed with a plant that never restarts, and all were identical. The others had a user's code, whose process that patch did not reach, or no restart.

## Tests

`tests/together/test_restarted_plants.py` compares rows and samples, and then every number in both plants by a walk of its own. `test_restarted_attacks.py` does the latter for each attack. `tests/engine/live/test_live_exact_resume.py` has real processes and a replay.
