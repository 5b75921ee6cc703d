# A load that moves from one of a rig's buses to another can break `agreement`

**Open.** Found by the model that mended [a rig's load steps](a-rigs-load-steps-and-noise-were-called-broken.md). In the example, 10 kW move from d to b in one round. With the default `voltage_noise` the verdict is `broken`; with a tenth of it, `held`.

**Cause.** The sum of the loads stays as it was, and the records hold no line currents. So only the voltages show the move, and their noise hides 9 kW at a bus.

**Tried.** Each bus's load from its current and the voltages. It shows this move some 40 rounds after the shares have parted. Voltages from the droop line were not tried, as a controller that swings its setpoint would then make its own stir. Recording the line currents would settle it, and changes the run folder.

**Test.** `tests/judge/test_rig_readings.py::test_a_load_that_is_switched_at_the_bench_is_a_stir`, whose last case is a strict xfail.
