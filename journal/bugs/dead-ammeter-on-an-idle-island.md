# A dead ammeter that reads in steps stayed `trusted` on an idle island, and broke `caught`

A model that tested the controller found it. No controller can mend it: `test_a_dead_ammeter_on_an_idle_island_reads_just_as_a_healthy_one` runs both worlds, and every sample is the same in each.
So the judge now counts such a sensor as off only once the truth is beyond what a healthy one could read as 0.
That excuse needs a step of twice the noise. The case as first found has a finer one, so it showed again when the excuse was narrowed. There [the controller now counts the zeros](dead-ammeter-in-fine-steps-is-excused-as-idle.md).
