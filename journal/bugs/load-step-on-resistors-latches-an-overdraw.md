# A load step on resistors made full converters give more than their limit, often for good

A model that tested the mend for [a sag that all share](a-sag-inside-wide-limits.md) found it, on a ring of four with the default settings. The release had met the step with a lower voltage.

Any step up lowers the voltage and raises the current, just as a fixed power does in a sag. Nodes then changed their minds at different times, and the voltage stood still.
Now they rise only once shedding has brought the mean to its limit. My own test of resistors had no step.

The test is `test_a_step_of_resistors_is_not_taken_for_a_fixed_power`.
