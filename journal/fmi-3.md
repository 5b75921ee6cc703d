# FMI 3 units as plants

**The problem.** Only units of FMI 2 could be plants. Our rules name each value by itself, as `voltage_v[1]`, with its own unit, bounds and start value. FMI 3 has real arrays, which are read and written only whole, and it has aliases, more types of number, and a step that can ask to end the run.

| option | why not, or why |
|---|---|
| A second plant class for FMI 3 | The checks of names, units, bounds and start values are most of the code, and would be there twice. Not built. |
| Accept only FMI 3 units whose variables are scalars | Arrays are a main reason to export FMI 3. Not built. |
| FMPy's `simulate_fmu`, which knows both | It owns the loop, whereas a plant is stepped by the run and must give snapshots. Not built. |
| **Read each array and alias as the scalars that it holds** | Chosen. `fmu_values.py` maps a name to a type, a reference and an element, and all rules above it serve both versions. |

To write one element, the others must be written too. They were first read back just before each write. But the standard allows no read between a write and the next step, and an array of one type can follow a write of another.
So the arrays are now read once, before anything is set, and the run remembers what it writes.

The versions still differ in four calls: `setupExperiment`, the spelling of the calls for a state, freeing, and the flags of a step. A unit that asks to end the simulation is terminated, and the run has status 3. To go on would judge rounds that the model has disowned.

**The unit's own time.** A step reports how far the unit got, and that was ignored. A unit with an internal step of five rounds gave each value for five rounds, and the verdict took those for the truth.

| option | why not, or why |
|---|---|
| One step for several rounds, as the standard advises | The rounds between would still have no values. |
| Refuse by `fixedInternalStepSize` | The attribute is optional. |
| **End the run if the reported time is a whole round off** | Chosen. A step that does not divide the round passes. PythonFMU3 reports the step's start with each warning, so that time is not used. |

A unit is not allowed to return early. One that does so all the same is stepped on from there. FMI 2 reports no time for a step that succeeds.

**Left out.** Clocks and event mode. A round is one communication step, and the controllers act only between rounds. A structural parameter cannot be set either, since it would change the arrays whose names have been checked.

**What was tried.** Only units that PythonFMU3 builds, and one in C that checks the order of the calls. No export of a modelling tool was at hand, and the time of a step was not compared with FMI 2's.

## Start values, bounds and messages

Each island's unit runs in a process of its own. The first round's inputs are set while it initializes, so it can start at rest. Each round is one `doStep`, and it is terminated after the last. If it asks to end sooner, the run has status 3.
Its logging is on: warnings and errors are printed, and a call that fails shows its last messages. It gives snapshots if it can serialize its state in 1 MiB.

A start value must be for a variable that FMI lets you set and the scenario does not, must not be structural or binary, and must fit its type, `min` and `max`.
A run that takes an input past its `min` or `max` ends with status 3. An infinite limit is given as that bound.
