# An unsafe grid's cause, by the best case

## The problem

An incident without a cause is laid to the controllers. An all-knowing controller, with a linear program on the true circuit, was unsafe too in 14 of 21 such runs.
The rules ask whether equal shares at nominal voltage would do, and only if that shows in two load flows. In a sag, frozen converters give more than they could at any safe voltage. So the flow with their recorded shares shows no overload.

## The options

| option | outcome |
|---|---|
| A linear program in each round | Not built. It needs SciPy at run time, whose solver starts threads in a process that forks later, and a converter's limits make it a mixed-integer one. |
| One load flow of the best case (chosen) | Raising a setpoint raises every voltage. So all free converters at their utmost give each bus its highest voltage at once, and NumPy solves all rounds together. It agrees with a linear program in the tests. |
| That flow as the only ground for `overload` and `weak_lines` | Done later, as below. |

The best case looks one way at a time. It misses a grid that must be too high at one bus to be high enough at another, and it knows no dynamics. Both errors blame the controllers, as before.

At first the slack for `line_error` was a part of the whole sag, although only the lines' drop is uncertain. That called a best case of 0.96 unsafe. An expected failure of the controller's, which began to pass, showed it.

## Figures

These are 2,500 seeds of the fuzzer, from 91000000. I ran them before and after `spoof` began to move its converter. The second run also has the narrower slack.

| unsafe runs | before | after |
|---|---|---|
| Each incident had a cause by the rules. | 188 | 197 |
| Some had none, and the best case gave each one. | 4 | 5 |
| Some still have none. | 1 | 5 |

I did not run the all-knowing controller on those that are left.

Two shrunk scenarios had been sorted by the all-knowing controller beforehand. The one that it could not save now has the cause `overload`, and the one that it saved still has none.

## The other error

The rules also gave a cause to what could have been prevented. In 31 of 137 runs with `overload` or `weak_lines`, no bus failed in the best case. I first left that, since the best case may be unsafe the other way, and only said in the manual what the causes meant.
But people read a cause as clearing the controllers, and the fuzzer passes such a run. So those two causes now need the best case to fail, and the rules only choose between their names.

[true_causes.py](../experiments/true_causes.py) puts every 20th unsafe round to a linear program, which looks both ways. These are the 397 unsafe runs among 5,000 seeds from 140000000. *Savable* means that all voltages could have been 0.005 inside their limits.

| rounds | the rules | with a proof |
|---|---|---|
| `overload` or `weak_lines`, and beyond saving | 9,246 | 9,032 |
| `overload` or `weak_lines`, but savable | **722** | **4** |
| no cause, and savable | 25 | 580 |
| no cause, but beyond saving | 6 | 170 |
| runs with an incident that has no cause | 6 | 65 |

So the controller is unsafe without a cause in 1.3% of all seeds, ten times what was published. In 13 of those 65 runs, no sampled round without a cause was savable. The lines' stated error now counts against the proof, which was the reason in two of three such runs that I read.

Each step by itself, on the first 200 of those runs:

| change | gain |
|---|---|
| No slack for the free converters' sensors, and `line_error` on the strict side | `overload` or `weak_lines` in rounds that were only just savable fell from 86 to 8. |
| Short strides in the load flow, and a held converter's own overload counts | Rounds beyond saving with no cause fell from 201 to 119. Some flows had swung between a converter's two limits. |

My wrong guess was that the load flow leapt into a collapse in 172 rounds that the linear program called savable. The program was wrong in nearly all: it had pinned a held converter at a limit that its droop line did not ask for.

`held`, `unseen` and `step` have no proof, and half of the rounds with `held` were savable. They stay, because the rescue needs the current of a converter that is down or has a broken sensor, which no controller has. The manual says so.

The sag beside a frozen converter keeps its cause, which is true: once that converter has frozen in the sag, no setpoints help.

## A proof for every cause

That last choice did not stand. `held` was given to any bus whose own converter was not free, so a policy that dragged the whole grid down was cleared at each crashed node. And `step` cleared any round near a moving load, whatever the setpoints did.

| cause | its proof now |
|---|---|
| `held` | The best case fails, as for `overload`. |
| `unseen` | It fails if only those converters move that can hear of the trouble. Those others must not have made it: equal shares at nominal voltage would not end it, or they were cut off. |
| `step` | The cell was inside before the step, and a load flow without the setpoints' moves since still has it outside. |

My first form had no `unseen` for a converter. Of the first twelve fuzzed runs that were unsafe with no cause, I read seven. In three, a converter that was cut off or had a broken sensor carried 1.1 to 1.35, beside a grid at nominal voltage with equal shares.
Raising the voltage would have relieved it, but nobody could know: a line's current does not tell a converter's share from its bus's load. To lay that to the controllers was as false as the old excuse. A converter with a full disk can tell the others, so it gets no such cause.

A second wrong guess was that a failing best case is the only proof. After a step that gensets cannot follow, all of them stay at their ceilings while the sag itself raises the currents. The best case knows only the other, high solution. So a proof now lasts for as long as no free converter has had anything left to give.

**The lines' stated error** had cost 13 of 65 runs their cause. The built-in plant draws its true resistances and droops from the seed, so the judge now takes those, and needs no slack.

These are the unsafe runs among 2,000 new seeds from 150000000, put to the same linear program.

| rounds | beyond saving | marginal | savable |
|---|---|---|---|
| `overload`, `weak_lines` or `held` | 4,266 | 1 | **0** |
| `unseen` or `step`, which only an all-knowing controller could have saved | 55 | 49 | 423 |
| no cause | **24** | 44 | 391 |

Of those 195 runs, one has 19 of the 24 rounds that were beyond saving and had no cause. Its voltages span 0.935 to 1.04, so it is lost only if both limits are taken together. The four others have one or two such rounds.

That `unseen` still let the mean be 0.01 off in the load flow, however far off it really was. At a droop of 0.05 that is a fifth of a rating. Now the mean must really be within 0.01, or the cell be outside at nominal, which took the cause from five more runs.

So 87 of those seeds fail, or 4.4%. Grouped by the events in force and the clause that broke:

| runs | mechanism |
|---|---|
| 28 | A `spoof` swings its converter, and `agreement` breaks. No message can stop a converter. A slower report would hide the estimates' spread, and leave the true shares as far apart, so I did not build it. |
| 38 | The grid is unsafe beside converters that are frozen, cut off or hijacked. In those that I read, only unequal shares or another mean voltage would have saved it. |
| 9 | The same with healthy controllers, at the edge of an overload. Loads of fixed power would fit near the upper voltage limit, and the controllers stay near the lower. |
| 12 | `agreement` breaks otherwise, in eight beside full disks. |
