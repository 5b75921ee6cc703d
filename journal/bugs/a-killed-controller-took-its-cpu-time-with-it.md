# A controller that was killed from outside took its CPU time with it

Two models that tested the release saw `gather` change `cpu_us_per_controller_round` by up to 3%. A third killed 12 of 24 controllers halfway, and got 2.4 s where the kernel had counted 3.3 s. 0.4.0 does the same.

**Cause.** The fork server kept a process's time only if the scenario killed it. After any other death, the host's count fell. The gathering takes the greatest count of each start, but only of the outlines that it keeps, and the running judges keep others than `gather` does. All three folders that had shown the change had such a fall.

**Fix.** The fork server keeps the last reading of a process that has died, which is at most a second old. The tester's script now gets 3.08 s, where its own count is 2.96 s. An outline is also kept if the next has a lower count, so older logs give one figure however they are read.
`wait4` would give the last second too, but not the time of a controller's program.

**Tests.** `test_a_controller_that_is_killed_from_outside_keeps_the_cpu_time_that_it_used` and `test_the_cpu_time_is_alike_however_the_outlines_were_read`.
