# A restart just after its plant's host had died gave a false `broken` for `durable`

A model that tested the hosts found it. The new process took the converter's setpoint from the last sample, which was a step behind its own last one. The judge knew only the plant's row of the restart's round, and that was missing.

Another run showed the same with the plant alive, when real loss took its newest samples.

It now accepts what the converter followed in any timely sample, and where those rows are lost, the node's own setpoints of the last 20 rounds.
The test is `test_a_restart_may_begin_from_the_last_sample_of_a_plant_that_has_died`.
