# A crash hid the CPU of a program below a script

A model that tested gates passed a limit of 1,000 µs with a program that burns 2,000. It ran below a script without `exec`, and its virtual node crashed.

**Cause.** The script died with the program, so the program was reaped by init, and its time left the sum.

**Fix.** The worker adopts orphans while it kills the group, and reaps them. Adopting all the time would leave it the zombies of whatever a plug-in starts in the background.

**Test.** A new case of `test_the_cpu_figure_counts_a_program_but_not_its_start`. Without the fix it failed in 3 of 4 runs. Why the fourth passed was not traced.
