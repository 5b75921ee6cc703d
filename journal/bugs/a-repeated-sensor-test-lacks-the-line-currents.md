# With dynamics, `export` and `screen` repeat a controller's test without its line currents

**Open.** A tester, a model, found both, and 0.4.0 has the cause too.

- `export` gives `sent_sensed_*` that a node in `sensor_fault` never sent, off by up to 0.52. It showed in 17 of about 140 runs with dynamics and a noisy or drifting sensor, and in none of about 60 without dynamics.
- `screen` accuses a healthy converter for a sample or two, at the start or after a load step. It showed in 3 of about 40 fuzzed runs, and in none of about 450 plain grids.

**Cause.** Both run `Sensors` again, and give it 0 for each line. With dynamics, the lines' currents explain a move of the converter's own, so the copy finds other samples unsound than the controller did.

**Tried.** I gave `export`'s copy the line currents of `readings`. Of 12 seeds, 10 had 30 to 44 wrong rows before, and none had any after. The tester did the same for `screen`'s one case, and the accusation went.
Neither is in. Those currents are null after a thinned span or a restart and on a plant of the user's, and a log may have them only now and then. What the copy should do in such gaps was not worked out, and the currents also switch on two more of its tests, for a dead ammeter and a dark bus.

**Tests.** `test_a_faulty_node_sent_the_reading_that_its_neighbor_got` with dynamics, and `test_with_dynamics_it_accuses_nobody_whom_the_controllers_find_sound`, are expected to fail.
