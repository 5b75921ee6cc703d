# `compare` refused two runs of the same buses if one had a meter more

A model that tested the operator's tools found it. Meters have columns among the buses', and columns were paired by place. They are now paired without the meters, each of which only repeats a bus's voltage.

The test is `test_two_runs_of_the_same_buses_may_have_different_meters`. It costs nothing.
