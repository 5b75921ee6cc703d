# An inverter's ripple passed for a noisy ammeter

A converter that feeds its output current forward is stiff, and carries a load's ripple alone. Its current then ranges over 0.3 of its rating while its voltage and its lines stand still, as with a noisy ammeter. It was marked `faulty`, with peak detectors too.
Of 129 drawn converters of that kind with hum, four were. All four had 120 Hz, which an inverter on 60 Hz draws.

I first meant to let an ammeter's own ripple explain its leaps. But real noise fills the peak detector too, and would never be marked.
A sine's alias is a sine, in which each change follows from the two before. So `Hum` learns that ratio, and only what it fails to foresee counts toward noise. It excuses no more than the peak detector shows, so a false sine that is added to the samples gains nothing.

| runs with a false doubt | before | after |
|---|---|---|
| those 129 | 4 | 0 |
| `experiments/transients.py --start 70000 --seeds 1000 --told --hum --peaks --faults`, 957 runs | 3 | 0 |

In the second row, 126 of 864 faults were marked late or never, both before and after.

**A user's plant had a second cause.** It can give the extremes of its buses and converters, but none of its lines, and their ripple was taken as 0. With that, 4 of 78 drawn runs with hum had a false doubt.
A line is now taken to carry as much ripple as any converter shows beyond its own move. With the same rule in the drawn plant, none of 156 had one.

[Two worlds](../../tests/control/test_two_transient_worlds.py) give the same samples in the three cases that are left. They hold for a rule that only watches, and do not cover one that would probe the grid with its setpoint.

- Without peak detectors, a steady ripple of 100 to 300 Hz gives every node the very samples of a biased sensor.
- With them, a bias within the ripple gives the samples of the opposite ripple.
- A load's brief, random spikes give the samples and the ranges of a noisy ammeter.

The tests are `test_nor_does_one_that_a_stiff_converter_carries_alone` and `test_its_lines_may_carry_a_converters_ripple_but_not_its_mere_move`.

## A plain hum without peak detectors

The first of those worlds needs an alias as large as a fault that must be named. But a node doubted itself at about a quarter of that.
A node whose samples have never had a ripple now leaves the difference as room: 0.6 of the least fault, less twice what its data sheet allows.

| fresh runs of `experiments/transients.py` | before | mended | newly broken |
|---|---|---|---|
| 143 with hum, from seed 81,000: a false doubt | 46 | 17 | 0 |
| 241 faults, from seed 82,000: marked after over 40 rounds | 7 | 0 | 1 |

The price is that such a node, and `screen` on a log with no ripple, can miss faults that are smaller than `caught` names.
On 54 other runs with hum, 0.8 in place of 0.6 took the false doubts from 14 to 6, and a fixed room of half the least fault took them to 2. But at 0.8 four tests of a timely mark failed, and at 0.7 two.
**Open** for a louder hum. `test_without_them_a_node_leaves_a_hum_the_room_that_the_least_fault_spares` has two mended cases, and one expected failure.
