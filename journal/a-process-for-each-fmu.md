# A process for each FMU

**The problem.** Islands share a worker, and their FMUs met in it. Two PythonFMU exports of one script ran the same model. Two instances of a unit with global state stepped one state. One unit changed the worker's folder. Scripts by a testing model showed each.

| option | why not, or why |
|---|---|
| Refuse a second instance if `canBeInstantiatedOnlyOncePerProcess` is set | It refuses a scenario with one clear meaning. Two different units can also clash, and no flag says so. |
| A plant process or a worker for each such island | It needs two mechanisms, and changes the live layout and its ports. Not built. |
| A child process for each instance | Chosen. It is the same on each engine, the library goes with the process, and nothing is called after a fatal status. |

The child is a fork where only gridsieve has run in the process, and otherwise a fresh interpreter.

**Cost.** A step of a C unit with three converters, in µs. Each figure is the mean of 3,000 steps, and old and new took turns on a busy machine.

| | first | second | third |
|---|---|---|---|
| in the worker | 59 | 62 | 49 |
| in a child | 388 | 354 | 370 |

A plant process steps its islands in turn, so it pays that for each.
