# Screening a recorded incident

**Problem.** An engineer with a log of voltages and currents could not ask the screening whose readings were wrong.

| option | outcome |
|---|---|
| A plant that plays the log to whole controllers | Not built. They would steer and see no answer, and a log of one row a second would look like 99 missed rounds in 100. |
| New tests in NumPy | Not built. They would be a second definition of the screening, free to drift from the first. |
| **The controller's own `Sensors`, `ohm_room` and `refuted`, fed from the table** | Chosen. |

- The log's usual step is taken for one round. With rounds of 10 ms, each row of a slow log would follow a gap, after which the controller grants its converter's reference almost any value.
- The last digit of the log is added to the sensors' resolution. Without that, a log in whole volts would repeat itself, and look stuck.
- Voltages and currents alone contradict nothing while the loads are unknown. Such a log gets status 3 and not 0, unless a sensor is dead or stuck.
- At first a voltage that was off by 8 V on the ring gave three findings: the node, and each of its lines in the samples in which the other line was idle. A line is now not reported near a time at which one of its ends is named.

On Tarnvale's own export, with 1.9 million samples, it named the same six nodes as the run, and no other. That took 20 s and 2.3 GB.
Of 94 variants of two small logs, as people and spreadsheets save them, none was misread. They showed two things to mend: a cell such as `307.83 V` was refused,
and a log without setpoints was called free of contradictions with no word that its converters' currents had not been checked.

## The limits in full, at 0.5.0

- Readings are compared only if their times are equal, and must be of the same instant. No value is held through a gap. Rows that share a time and give a signal twice are separate instants, in their order.
- Each node's usual step counts as one round, and in a slow log a converter that lags may be behind its setpoint by as much as that moves between rows. With `dynamics`, for a node that is polled more slowly than the others, and in a slow log while other nodes' voltages move, a lone false sample is not found, as it may be of a transient. Each column's last digit is added to its sensor's resolution.
- With `dynamics`, the lines' currents show that a leap of the voltage is true. Where one is not logged, the current of the converter at its far end stands in.
- A value that a logger repeats looks stuck, unless the data sheet's noise is under half the resolution. A rounded value must be repeated far more often than that noise and the rest of its column allow, and a rounded 0 is never stuck.
- A meter is checked only by single samples of Ohm's law, so a controller finds a smaller bias in it. Parallel lines are not checked.
