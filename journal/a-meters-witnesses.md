# When a far end bears a meter out

## The problem

A meter blames itself if its voltage has moved for 25 rounds, a far end says that it has not, and no other far end bears it out. The fuzzer found three healthy meters in a row that did so:
[after a pause](bugs/a-paused-meter-blamed-itself-on-waking.md), and twice [in a collapse](bugs/a-meter-blames-itself-in-a-collapse.md). The first two got a clause each.

The wait rests on this: a far end whose bus has truly moved says so in time, so silence means that it stayed. But the meter threw away any word that it could not hold to Ohm's law:
one from a transient, from an idle line, or from a round without a sample. It then took that for silence. And a word that it did take ran out after 25 rounds of a steady fall, while a far end's turn to sign may take 27.

## The rule

Only a clear word can count against a meter, but any word can count for it. A move that a far end has borne out is true until that end says otherwise.

| rule | outcome |
|---|---|
| Wait until every far end has contradicted the meter. | Not built. On an idle line a far end has no doubt to sign, and speaks once in 80 rounds, where `caught` allows 50. |
| Leave transients out of the 25 rounds. | Not built. It delays each true mark beside a load step, and does nothing for idle lines. |
| The rule, with the newest sample standing in for a missing one | Of the 10 false alarms in the first row below, 1 was left. The voltage had moved on since the word's date. |
| The same, without Ohm's law for such a pair | That one went. But in a steady fall the far end's old word shows less of a move than the new sample, which a unit test found. |
| **The rule; without a sample, any move of the far end counts** | Below. |

I had hoped to delete clauses, and could not: it adds 30 lines. The allowance for a pause stays, since words can be lost in one.

## Paired runs

`experiments/meter_blame.py` puts a meter at a busbar with two to four far ends, on a plant with or without dynamics. The first 2,000 seeds shaped the rule, and the others are fresh.

| seeds | runs with a false alarm, before | after | `caught` broken, before | after |
|---|---|---|---|---|
| 0 to 1,999 | 10 | 0 | 3 | the same 3 |
| 2,000 to 4,999 | 10 | 0 | 5 | the same 5 |

Of the fuzzer's seeds 99,300,000 to 99,303,999, half of them wide and three quarters with hardware, 1,503 have meters. In each, the false alarms and the longest wait for `faulty` were the same before and after.
One had false alarms, of [another kind](bugs/a-fading-island-called-its-voltmeters-dead.md). One broke `caught`, 50 rounds after a meter with a drifting voltmeter was reinstated.

The price should be a later mark if a voltmeter breaks while its meter is paused and a far end truly moves, until that end's next word. These runs do not draw that.
A meter with one far end [can still be misled](bugs/a-far-end-hides-a-sag-from-a-meter.md), under any rule.

## A bus that swings

A meter also takes a voltage that leaps back and forth for its own noise, once a far end disputes it and none has leapt in the same rounds. A `spoof` in every other round truly swings the grid, and disputes it. That broke `stale` in fuzzed seed 140002956.
A far end's leap showed only in words of two rounds in a row. One that is no neighbor speaks once a turn, and at 20% loss even a neighbor has gaps as long as the seven leaps take.

| a far end that agrees, and has moved since its last word, bears the meter out | the seed's three meters |
|---|---|
| for a turn, or until its next word | All still blamed themselves. The next word often falls on the same phase of the swing. |
| **for two turns, or until it disagrees** | None did that had heard a healthy far end since the start. |

On 600 new seeds of `meter_blame.py`, from 5,000, runs with a false alarm in a swing fell from 60 to 2. In both that are left the swing has a period of 3, which divides the turn of 27, so the only healthy far end never shows a move.
The price is one more break of `caught`, 3 against 2: noise that began just after a load step was marked 2 rounds late.

## The rule in full

A meter has no droop line. It calls itself `faulty` if it disagrees with a far end, and its own voltage has moved in a way that neither that end nor the line's current explains:
by over 0.0125 for 25 rounds while no other far end bears it out, or back and forth seven times in 25 rounds. That is a guess, so it is not signed,
and no board leaves the meter out for it. A pause does not count toward the time that a move has lasted. A meter that restarts no longer knows which end moved.
The part of a move that the far end has made too does not count. A far end that others have named can begin no mark. Once such a move has passed, a later one counts only while the far end has not moved further.
A far end that says that it has moved too bears the meter out until it says otherwise. That holds on an idle line and in a transient as well, where no word counts against the meter.
A reinstated meter stays `faulty` for 50 rounds, and beyond that only if a far end disputes its voltage anew.
A meter does not blame itself if the drop that the far end signs bears its voltage out, as a `spoof`'s does. A far end that falsifies its line currents too can still mislead it.
[No rule can avoid that](../tests/judge/test_two_sensor_worlds.py), as the whole island then senses just what it would if the meter's voltmeter had broken.
