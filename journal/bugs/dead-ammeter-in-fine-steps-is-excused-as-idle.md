# A dead ammeter that reads in fine steps was named late or never on an idle converter, and was excused

A model that tested the fixes to the judge found it, with steps of a thirteenth of the noise. The sensor was named after 57 rounds, and `caught` was `held`.
The excuse that a healthy sensor reads the same covered any step above 0, and its test asserted the bug. It now needs a step of at least twice the noise.

The controller counted no repeats for a sensor that reads in steps. It now counts readings of exactly 0, up to the number that a healthy sensor gives once in 10^12, and 40 at most.
A rig's sensor may be quieter than its data sheet, so the ammeters of the node's lines must have moved meanwhile.
With a step just under twice the noise, a healthy converter that rests at exactly 0 is marked `faulty` about once in 10^7 rounds. That is calculated, and the price of the 50 rounds.

The tests are `test_a_dead_ammeter_is_due_unless_a_healthy_one_could_read_the_same`, `test_a_dead_ammeter_in_fine_steps_is_marked_faulty_on_an_idle_island`
and `test_a_stepped_ammeter_that_stays_at_zero_is_dead_if_the_lines_show_noise`.
