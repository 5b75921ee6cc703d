# An unsafe grid's cause, by the best case

## The problem

An incident without a cause is laid to the controllers. An all-knowing controller, with a linear program on the true circuit, was unsafe too in 14 of 21 such runs.
The rules ask whether equal shares at nominal voltage would do, and only if that shows in two load flows. In a sag, frozen converters give more than they could at any safe voltage. So the flow with their recorded shares shows no overload.

## The options

| option | outcome |
|---|---|
| A linear program in each round | Not built. It needs SciPy at run time, whose solver starts threads in a process that forks later, and a converter's limits make it a mixed-integer one. |
| One load flow of the best case (chosen) | Raising a setpoint raises every voltage. So all free converters at their utmost give each bus its highest voltage at once, and NumPy solves all rounds together. It agrees with a linear program in the tests. |
| That flow in place of the rules | Not done, as below. |

The best case looks one way at a time. It misses a grid that must be too high at one bus to be high enough at another, and it knows no dynamics. Both errors blame the controllers, as before.

At first the slack for `line_error` was a part of the whole sag, although only the lines' drop is uncertain. That called a best case of 0.96 unsafe. An expected failure of the controller's, which began to pass, showed it.

## Figures

`python experiments/true_causes.py 91000000 2500` runs 2,500 new seeds of the fuzzer. I ran it before and after `spoof` began to move its converter. The second run also has the narrower slack.

| unsafe runs | before | after |
|---|---|---|
| Each incident had a cause by the rules. | 188 | 197 |
| Some had none, and the best case gave each one. | 4 | 5 |
| Some still have none. | 1 | 5 |

I did not run the all-knowing controller on those that are left.

Two shrunk scenarios had been sorted by the all-knowing controller beforehand. The one that it could not save now has the cause `overload`, and the one that it saved still has none.

## The other error

Do the rules give a cause to what could have been prevented? In 31 of the 137 runs of the second campaign with `overload` or `weak_lines`, no bus fails in the best case, in most of the rounds concerned.
That is only an upper bound, since the best case may be unsafe the other way. So I tried a proof: an overload was no cause if the free converters could have let the voltage yield, with every bus and share well inside its limits.
On eight of the likeliest seeds it changed one incident, and it is not in. In the clearest of them, a frozen converter was the one overloaded, and yielding would have made that worse.

Dropping the rules would also blame controllers for a far bus that none of them can see. So the manual now says what those two causes mean: equal shares at nominal voltage would not have been safe.
