# At a fixed pace, one wait of 11 rounds for a core made a run inconclusive

The benchmark showed it, with 1,000 controllers on 12 cores at `--slowdown 1`, and so did 2 of 28 runs on many machines at a slowdown that was set by hand.

[Stretching rounds](thousand-beside-busy-cores-is-inconclusive.md) is not possible under `--slowdown` or on many hosts. The kernel's count of the wait is no witness by itself, since a policy that burns CPU on other nodes gives the same count.

Each controller now adds up its CPU time, and the time that its program takes. Every two rounds the monitor logs how much of one core that comes to. A wait less that use is time that no controller's code took.
It is held to the rule for any stall: most of the gap, and all but 10 rounds. Nothing is excused beside a gap that has no witness, as code that is still running has not told its time.
The same goes for a plant or a monitor that waits, which they do more often without the right to `nice`. The rounds still count as missed.

| other ways | why not |
|---|---|
| Measure other programs' CPU time. | One busy program anywhere would then excuse all slow code. |
| Give each controller a budget, and count only what is over. | By arithmetic, 32 controllers that burn 5 ms each would earn most of it while they queue. |

What stays inconclusive is a run whose own controllers fill over half of a core during the gap. That is a machine too small for the pace that was asked for, and looks just like slow code.

The tests are `test_at_a_fixed_pace_one_long_wait_for_a_core_costs_no_verdict` and the two after it, and `test_slow_code_cannot_pass_for_other_programs_by_being_spread_thin`.
