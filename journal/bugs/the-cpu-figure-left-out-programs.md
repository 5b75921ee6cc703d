# The CPU figure left out a program's CPU, so a gate on it passed any firmware

A model that tested gates gave one node of six a program that burns 30 ms a round. That is 5,000 µs per controller and round, yet a gate of 3,000 passed on both engines.

A live run added up the controllers' own processes, and a virtual run counted one thread. So a plug-in's child processes were missing too, and on the virtual engine its threads.

Where a user's code runs, both engines now count the process, its descendants and those that they have reaped. That costs a walk through `/proc` for each account.
Reaped processes are counted in steps of 10 ms. At first [a crash hid a wrapped program's CPU](a-crash-hid-a-wrapped-programs-cpu.md).
I had wrongly concluded that an FMU runs in its plant's process, and left plants out. A model that tested the change showed that a live FMU's CPU was missing.
The tests are `test_the_cpu_figure_counts_a_program_but_not_its_start` and `test_a_live_run_counts_its_cpu`.
