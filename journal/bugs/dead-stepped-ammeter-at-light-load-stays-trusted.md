# A dead ammeter that reads in coarse steps is named late at a light load

**Open.** A model that tested the fixes found it, with steps of 2 A and loads of a few percent. Its four sensors were named after 5 to 249 rounds.

A healthy ammeter with such steps reads 0 for good, so only the droop line can show the fault. That test allows for the voltmeter's error and for noise, and the true error may point the other way.
The judge's bound for an idle converter counts that error once and the noise not at all, so it may ask too much. No mend was tried.
The xfail is `test_a_dead_ammeter_in_coarse_steps_is_marked_in_time_at_a_light_load`.
