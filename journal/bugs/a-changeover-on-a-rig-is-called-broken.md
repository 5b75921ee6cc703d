# A load that moved from one of a rig's buses to another broke `agreement`

Found by the model that mended [a rig's load steps](a-rigs-load-steps-and-noise-were-called-broken.md). In the example, 10 kW move from d to b in one round. With the default `voltage_noise` the verdict was `broken`.

**Cause.** The sum of the loads stays as it was, and the records hold no line currents. So only the voltages showed the move, and their noise hides 9 kW at a bus.

**Fix.** The judge works out the shares that the recorded setpoints give on the stated grid. What the ammeters show beyond that, only a load can have moved, and its swing counts in the stir.
Of 700 simulated runs that were judged as rigs, with changeovers of 0 to 15 kW, 124 were `broken` by this or by [a limit](a-rig-at-its-limit-was-called-broken.md), and none is now.
Of 30 with a controller that swings its setpoints, the same 15 are `broken` as before.

**What failed.** Each bus's load from the voltages showed the move some 40 rounds late. The first model kept a converter on its droop line at a limit, so its wandering setpoint passed for a stir, and some calm runs were judged in no round.
Loads from the droop line's voltages lost on paper: stiff lines would multiply any error of the droop, and a swing could then excuse itself.

**Cost.** Fewer rounds are judged after a changeover, as after any load step, and while setpoints swing on a rig whose droops are far from the stated one.

**Test.** `tests/judge/test_rig_readings.py::test_a_load_that_is_switched_at_the_bench_is_a_stir`. `test_noise_hides_no_wrong_shares` used to swing the shares beside still setpoints, which only a load can do. It now swings the setpoints and voltages with them, at two more periods.
