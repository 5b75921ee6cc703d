# With dynamics, `export` and `screen` repeat a controller's test without its line currents

**Mended.** A tester, a model, found both, and 0.4.0 has the cause too.

- `export` gives `sent_sensed_*` that a node in `sensor_fault` never sent, off by up to 0.52. It showed in 17 of about 140 runs with dynamics and a noisy or drifting sensor, and in none of about 60 without dynamics.
- `screen` accuses a healthy converter for a sample or two, at the start or after a load step. It showed in 3 of about 40 fuzzed runs, and in none of about 450 plain grids.

**Cause.** Both run `Sensors` again, and give it 0 for each line. With dynamics, the lines' currents explain a move of the converter's own, so the copy finds other samples unsound than the controller did.

**Tried.** I gave `export`'s copy the line currents of `readings`. Of 12 seeds, 10 had 30 to 44 wrong rows before, and none had any after. The tester did the same for `screen`'s one case, and the accusation went.
That was held back, as those currents are null after a thinned span or a restart and on a plant of the user's.

**Fix for `export`.** A node's row has the readings of its message while it doubts its sensors, and the copy of `Sensors` is gone. A folder from before has nulls there.

**Fix for `screen`.** With dynamics, it gives its copy the logged currents, with straight lines across their gaps. Most logs have none, and a load step beyond a line shows in the converter there, so that converter's current stands in.

| 24 seeds of `short-lines.toml` | healthy converters accused, before | now |
|---|---|---|
| with the lines' currents | 12 | 0 |
| without | 12 | 0 |

In 24 drawn runs with dynamics and a biased or noisy sensor, logged without lines, the fault was found in all, before and now. A line to a bus without a converter has no stand-in, and still counts as steady if it is not logged.

**Tests.** `test_a_faulty_node_sent_the_reading_that_its_neighbor_got`, and `test_with_dynamics_it_accuses_nobody_whom_the_controllers_find_sound`.
