# A dead ammeter that reads in coarse steps is named late at a light load

**Mended.** A model that tested the fixes found it, with steps of 2 A and loads of a few percent. Its four sensors were named after 5 to 249 rounds.

A healthy ammeter with such steps reads 0 for good, so only the droop line can show the fault. That test allowed every converter the step of the island's smallest, which in shares is the coarsest.
Each now has its own. The test is `test_a_large_converters_dead_ammeter_does_not_hide_in_a_small_ones_steps`.

What was left was a share within about `voltage_noise / droop` of what a healthy sensor could hide. `caught` allows 0.85 of that for the noise of a mean, and the controller's test needed 1.06.
I tried 3 deviations in place of 6. Of ten seeds, three were still late, where five had been, and healthy sensors at the data sheet's edge would then fail about once in a thousand means.

But the zeros tell when such an ammeter died. The plain mean since then has less noise than the running one after 32 samples, so it is now held to the same 6 deviations. This is for the settled plant only.
Of 200 fresh directed runs, 5 failed, and none does now. Of 200 with idle converters and a repair, none newly fails or has a false alarm.
The test is `test_a_dead_ammeter_in_coarse_steps_is_marked_in_time_at_a_light_load`.
