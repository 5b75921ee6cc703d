# A dead ammeter that reads in fine steps is named late or never on an idle converter, and was excused

**Open.** The verdict is mended, and now calls this `broken`. The controller is not, and no fix was tried. It counts no repeats for a sensor that reads in steps,
as a rig's sensor may be quieter than its data sheet says, and would then be marked `faulty` in good health.

A model that tested the fixes to the judge found it, with steps of a thirteenth of the noise. The sensor was named after 57 rounds, and `caught` was `held`.

The excuse that a healthy sensor reads the same covered any step above 0. Its test used a step under the noise, and so asserted the bug.

The excuse now needs a step of at least twice the noise. Just under that, a healthy sensor repeats itself 50 times with a chance of under 1 in 100 million.
The test is `test_a_dead_ammeter_is_due_unless_a_healthy_one_could_read_the_same`. The xfail is `test_a_dead_ammeter_in_fine_steps_is_marked_faulty_on_an_idle_island`.
