# An ammeter that is off from the first round is never named, if the voltmeter's stated error can hide that

**Open.** A model that audited the judge found it, in 5 of 300 runs with a broken sensor on a coarse data sheet. It takes a `voltage_error` of over about 0.15 times the droop, or much noise. The verdict says `broken` for `caught`.

The controller names such a fault by its start. One that was always there has none.
No fix is possible: `test_for_it_then_gives_the_samples_of_healthy_sensors` runs a world with healthy sensors that gives the same inputs, and there `agreement` forbids the mark.
The judge got no exception for it. The xfail is `test_such_a_fault_is_named_if_it_was_there_from_the_start`.
