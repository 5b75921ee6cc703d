# Which changes of the law to keep

Two patches by models that tested the law mended their own cases, but together took the fuzzer's failures from 71 to 75 of 6,000. So each rule got a switch in a scratch build, and ran against the same judge and plant.

The fuzzer alone cannot judge them. All of them together changed the outcome of 2 of its 1,600 seeds, both for the better, while a directed draw showed harm in three of the rules.
So each rule also ran on drawn sites of its own kind, and on the honest sites that look most like those. No seed had guided a rule.

| rule | sites | failed before | mended | newly broken | kept |
|---|---|---|---|---|---|
| [Wait on leaving a limit](bugs/a-converter-at-a-limit-steered-by-a-broken-sensor.md) | 300 with a bias at a limit | 37 | 25 | 0 | yes |
| Wait at the limit too | the same | 37 | 25 | 42 | no |
| [Lift in doubt](bugs/the-last-free-converter-has-a-broken-sensor.md) | 200 with one free converter | 73 | 48 | 0 | no: it left a lasting overvoltage on other sites |
| [The leans do not add](bugs/a-false-full-disk-holds-the-mean-off.md) | 400 with honest full disks | 15 | 0 | 0 | yes |
| Shift less for an unconfirmed voltage | the same | 15 | 0 | 2 | no |
| [News deepens a sag slowly](bugs/a-majoritys-messages-overload-a-converter.md) | 400 with a lying majority | 143 | 39 | 9 | yes |
| | 500 honest, near an overload | 5 | 0 | 0 | |
| Its own bus must show an overload | 300 with a false overload | 245 | 15 | 0 | yes |
| | the 500 honest | 5 | 0 | 1 | |
| A reserve of 0.02, or 0.1 in doubt | the 400 with a majority | 143 | 30 | 6 | no |
| | the 500 honest | 5 | 0 | 4 | |
| [Haste in a sag](bugs/a-swell-lasts-far-from-the-free-converters.md) | 300 with a far swell | 101 | 52 | 1 | no |
| | the 400 with a majority | 143 | 1 | 19 | |
| Feed the grid's fall forward into the filter | 300 with a majority | 108 | 18 to 32 | 0 or 1 | no |

The rules that are kept then ran together, with [the test for a noisy ammeter](bugs/a-small-droop-hides-a-noisy-ammeter.md), on fresh seeds.

| sites | failed before | mended | newly broken |
|---|---|---|---|
| 1,000 of the four fuzzers | 7 | 0 | 0 |
| 3,000 more, with the haste too | 40 | 2 | 1 |
| 300 with a bias at a limit | 43 | 37 | 0 |
| 300 with one free converter | 122 | 87 | 0 |
| 300 with a lying majority | 111 | 32 | 4 |
| 300 with a false overload | 249 | 54 | 3 |
| 300 honest, near an overload | 7 | 0 | 1 |

None had a false alarm, or broke `range`, `hold`, `stale` or `durable`. The two single new failures are of the slow news. Both broke `safe` before too, and now lack a cause.
On wide seed 45103035 the same collapse ends sooner. The honest site has the same sag to 0.929, whose cause had been `step`. The seven under a majority were not traced.

**The reserve** mends three expected failures, but honest islands pay for it: besides the 4, 5 more became unsafe with a cause. On wide seed 61520272 it ends a sag later, and `agreement` then breaks.

**The feedforward** estimated the rest of the grid's voltage from the node's reference and share, and followed its fall at once. Six forms of it mended at most 30%, even the three that went around the stride. With the reserve and the slow news, 35 of the 108 were left.
It was not tried on honest sites, where converters that are all full would feed each other's fall.

## A later campaign

The four fuzzers took turns on 4,800 seeds from 71,000,000 and 4,000 from 72,000,000. Of those, 99 failed first by share estimates (41), `safe` (23), true shares (14), voltage estimates (10), `caught` (10) or the mean (1). None had a false alarm, or broke `range`, `hold`, `stale` or `durable`.

Four changes followed: [the ramp limit's one rule](the-ramp-limit.md#one-rule), [ends that a repair clears](bugs/a-frozen-reading-and-a-lie-outlast-a-repair.md), [slower common voltages](bugs/a-wide-island-agrees-late-when-news-is-slow.md) and [a harder pull on rare samples](bugs/a-plant-in-bursts-lets-shares-wander.md).
Together they mend 3 of the 99. So the target of a quarter is missed by far.

For new failures, the 1,598 most marginal of the second 4,000 ran on a build that also had a slower reported share, a lower gain with dynamics and an earlier form of the pull. Two newly failed.
One of them still does: in hardware seed 72003810 a node on a full disk trails the median, and used 0.99 of the tolerance before.
The final code changed the outcome of none of the first 931 seeds. The other seeds that passed were not run again.

## The campaign for 0.4.1

The law of a3b90305 ran 10,000 seeds that had guided nothing, 2,500 for each fuzzer. [The manual](../docs/fuzz.md#results) has the seeds and the counts by clause.
Of those, 106 failed: 84 broke `agreement`, 21 `safe` with no cause, 3 `caught` and 1 `stale`. Another 897 were only unsafe with a cause. None broke `range`, `hold` or `durable`.

**Both targets are missed.** There was to be no false alarm, and [one run has four](bugs/a-hidden-repair-passes-for-a-creep.md). And a quarter of 8f5c3ec1's failures were to remain.
There was time to run that commit on the first 1,000 seeds of each fuzzer, through `experiments/campaign.py run --controller`. It brought its own plant and attacks, so only the scenarios and the judge are the same.

| of 1,000 | 8f5c3ec1 | a3b90305 | mended | newly broken |
|---|---|---|---|---|
| usual | 13 | 12 | 1 | 0 |
| wide | 18 | 18 | 2 | 2 |
| hardware | 8 | 10 | 1 | 3 |
| channels | 9 | 9 | 0 | 0 |

So the mends of the law show on the sites that were drawn for them, and not in the fuzzer. All five new failures are of share estimates, and none was traced.
Seeds 110100274, 110200370 and 110200507 had used 0.8 of the tolerance or more before, but 110100961 and 110200667 only 0.3 or less. In 110100961 the estimates are now 0.2 apart.

The judge changed a little afterwards. At 3222e5c8, the first 250 seeds of each fuzzer had the same failures, causes and false alarms.

**The attack search** ran on Tarnvale's islands without their events, for 700 rounds, with 100 trials in each search. A search took only the islands whose links allow its number of liars.

| searches | seeds | liars of 16 | trials | failed | `safe`, with no cause | only unsafe with a cause |
|---|---|---|---|---|---|---|
| all attacks | 12 from 111000000 to 111000014 | 5 to 10 | 1,200 | 67 | 37 | 109 |
| without `drive` and `actuator` | 111000100 to 111000111 | 5 to 10 | 1,200 | 1 | 0 | 0 |

The three seeds that are left out had no island for the 9 or 10 liars that were asked for. I added the second row because the climb drifts toward actuators, which do more harm.
In all, 2,100 trials were by messages alone, 1,081 of them with half of the island or more lying. None broke `safe`, so that target is met. The greatest share in them was 1.03, for less time than `safe` allows.
Two broke `agreement`, both under seven `stealth` liars. No trial had a false alarm.

**The testers' 25 scripts** against 8f5c3ec1: 18 pass, among them all five of the plant. Each of the other seven has an expected failure in `tests/attacks/test_attack_sites.py`.

| still fails | attempts |
|---|---|
| One liar holds the mean off, in one of its four cases. | [A false full disk](bugs/a-false-full-disk-holds-the-mean-off.md) |
| The last free converter has a broken sensor. | [The lift in doubt](bugs/the-last-free-converter-has-a-broken-sensor.md) |
| No turn is left to report a limit. | [A far swell](bugs/a-swell-lasts-far-from-the-free-converters.md) |
| Actuators ramp; a driven tilt; a swinging mean. | [A minority](bugs/a-minority-keeps-an-island-moving.md) |
| An actuator swings. | [Its own entry](bugs/an-actuator-that-swings.md) |

Tarnvale was not run live for this campaign.
