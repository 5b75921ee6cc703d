# A resumed plant could pick another operating point

A comparison of repeated solves found it. A resumed plant started from nominal voltage, and where several points are stable, the one that holds depends on the last. With no load the voltage jumped.

It now starts from the voltages of the last row. `test_a_resumed_plant_keeps_a_voltage_that_nothing_draws_down` shows that without load; I built no loaded case.
