# The figures of 0.5.0

## The problem

The manual's figures came from five commits. Since most of them, links had come to rest, `spoof` had begun to move its converter, and an unsafe grid's cause had come to need a proof.
So I measured all again, on c8c65770 compiled, with new seeds. [Results](../docs/results.md) and [Fuzzing](../docs/fuzz.md#results) have the commands. It took about four hours of one core.

## Before and after

| figure | before, and its commit | c8c65770 |
|---|---|---|
| rounds to isolation: median, p99, worst | 1, 5, 5 (751180d6) | the same |
| `soak`: false alarms; runs that broke `agreement` | 0 in 10⁹ link-rounds; 1 of 1,821 (a3b90305) | 0 in 1,012,450,350; 1 of 1,840 |
| `wide-soak`: false alarms; broken runs | 0 in 10⁹; 165 of 837, of which 152 only unsafe with a cause by a laxer rule (a3b90305) | 0 in 113,819,911; 14 of 78, not sorted by promise |
| usual fuzzer: failed; only unsafe with a cause | 88; 107 of 2,000 (ced77bec) | **131**; 102 of 2,000 |
| failed with `--wide`, `--hardware`, `--channels`, `--splits` | 8, 26, 13, 26 of 300 each (dba550b7) | 5, 14, 13, 8 of 200 each |
| `search`: failed of 960, with up to 1, 3 and 7 liars | 9, 8, 112 | **130, 129, 139** |
| `attack` on Tarnvale's islands: failed of 1,200 | [67](law-trials.md), without the islands' events and with 5 to 10 liars | **261**, with the events, and as many liars as fit |
| `safe` broken by messages alone | never, on 16 nodes | by five `stealth` liars on an island with six nodes cut off: a share of 1.01 |

The search is what got worse. Of the 50 worst attacks that it kept, 26 are a `spoof` that flips, ramps or follows a sine, 10 an actuator, 3 `drive`, 6 `stealth` and 5 `byzantine`.
The earlier `spoof` [left its converter alone](consistent-lies.md), so most of this is a stronger attack. I did not run the new attacks against the old controller.

I took the usual fuzzer's rise from 88 to 131 for a regression, as it is three standard errors. But the earlier 2,000 seeds, from 150000000, fail 86 times at a8fc570b, with no false alarm.
So the two sets of seeds differ, and not the code. Together they give 5.4%.

## A maximum needs more than one set of seeds

I had meant to publish the new seeds alone. They looked better, and would have turned missed targets into met ones. So I ran the earlier seeds on the same code.

| worst of a set | new seeds | earlier seeds, this code | earlier seeds, as published |
|---|---|---|---|
| mean voltage moved by three lies of 0.05 (target 0.01) | 0.0082 | 0.0110 | 0.0111 |
| rounds to settle on 16 nodes with colluders (target 80) | 50 | 83 | 83 |
| shares apart on the swinging feeder with colluders (target 0.06) | 0.056 | 0.095 | 0.099 |
| mean voltage off under swings with colluders | 0.013 | 0.019 | 0.019 |
| the same just after an event, in `unnamed` | 0.012 | 0.017 | 0.018, in longer runs |

All of the gain was the luck of the seeds. The manual gives the worse of both sets. Of `naming`, only the rows with three lies of 0.05 were run on both.

## Three releases

| way to compare | outcome |
|---|---|
| Each release runs its own studies. | Rejected. Tarnvale and the soak have gained events since 199df50, so the same seed is another scenario. |
| Today's judge on all, as `campaign.py pair` does. | Not tried. Today's scenarios have keys that 199df50 lacks. |
| The oldest draws the files, and each release runs and judges them (chosen). | [releases.py](../experiments/releases.py). It counts false alarms from the marks, since 199df50 has no such figure. |

The first version's files are mild: no load moves between its steps, and no converter trips. So a3b90305 also drew five fleets and 30 soaks, from seed 173100000, for itself and c8c65770.
Both gave 1, 5 and 5 rounds for 70 plain liars, 19, 40 and 43 for 475 load steps, and no false alarm or broken promise in 5.1×10⁷ link-rounds.
The figures were so alike that I checked the rows: 8 of the 35 runs differ. The script's settling times mean nothing for a soak, in which other faults are always in force.

## Defences on the ring of four

These left the manual for their length. In Tarnvale's weather, the sweep of [Baselines](../docs/baselines.md#comparing-them) ran with `--seed 175201 --seeds 5 --vary event.1.shape=step,ramp,sine,scale --set network.loss=0.05 --set network.spike_rate=0.01`.
Each cell has the median rounds until an alarm, and the worst voltage error of its 20 runs.

| policy | sensor | actuator | link | messages | readings | rounds to settle |
|---|---|---|---|---|---|---|
| `screened` | 3, 5.9 V | 4.5, 6.3 V | 16, 5.9 V | 1, 5.9 V | never, 6.4 V | 13.8 |
| `cooperative` | never, 6.2 V | never, 6.2 V | never, 42 V | never, 44 V | never, 6.2 V | 9.4 |
| `screening` | 5, 7.2 V | 5.5, 6.2 V | 5, 6.2 V | 4.5, 6.2 V | never, 6.2 V | 9.4 |
| `observer` | 2.5, 7.2 V | 4.5, 6.2 V | 3.5, 6.2 V | 2, 6.2 V | never, 6.2 V | 9.4 |
| `trust` | never, 6.2 V | never, 6.2 V | 10, 6.2 V | 9, 6.2 V | never, 6.2 V | 9.4 |

`observer` also made 10 isolations of a node whose sensor was attacked.

A false voltage in the readings gave these alarms in 10 runs, with `--seed 175101 --seeds 10 --set event.1.channel=readings --set event.1.share=0 --vary event.1.voltage=0.002,0.005,0.01,0.02,0.05`.

| policy | 0.002 | 0.005 | 0.01 | 0.02 | 0.05 |
|---|---|---|---|---|---|
| `screened` | 0 | 3 | 10 | 10 | 10 |
| `cooperative`, `screening` | 0 | 0 | 0 | 0 | 0 |
| `observer` | 0 | 0 | 0 | 0 | 10 |
| `trust` | 0 | 0 | 0 | 3 | 10 |

On Tarnvale, `cooperative` has no defence, and yet raised an alarm for one liar in two runs. In the one that I read, it marked the sender of `garbage` as `faulty` after 689 rounds.

## Seeds to look at

| seed | what it shows |
|---|---|
| `fuzz --channels`, 171300040 | A healthy meter is `faulty` from round 33 to 493, while a `spoof` with `every = 5` is in force. Not traced. |
| `fuzz`, 171001244 and 171001510; `--protection`, 171500085 | A meter's broken sensor is marked late. |
| `fuzz --protection`, 171500187 | The controllers trip a relay in round 10. Six more of the 200 runs have such a trip. |
| `soak`, 172003054 | Shares are 0.025 apart, 200 rounds after two disks filled up just behind a load step. |
| `attack`, 174000008 | Six liars of 16 feign open contacts where no line ever opens. That is outside `watchers`, so the run is `held`, with honest shares 0.55 apart and one at 0.979. |

## Costs

On one core, the soak does 2.7×10⁵ link-rounds a second, a fuzzed run takes 0.5 s, Tarnvale 21 s, `naming` 17 minutes and `search` 13.

## The code went on changing

I checked a8fc570b against these runs. It gave the same digests for 100 seeds of `same_bits.py`, the same rows for 250 fuzzed runs and for a3b90305's 35 files, and the same tables for three of the soak's eight parts.
Those three parts, and the earlier seeds of `law.py`, `naming` and `unnamed`, first ran on a trial change of the controller that was then dropped. It had no effect at their data sheet, and gave c8c65770's rows for all 70 files of the comparison.
