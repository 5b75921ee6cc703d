# A user's program as a controller, and a scenario as a gate

A C port of the setpoint law, built with `-mfma`, was isolated as hijacked: neighbors redo each setpoint bit for bit. A plug-in
that overrides `steer` avoids that, but for the whole island, and only from Python.

| option | why, or why not |
|---|---|
| The program does estimates too | Neighbors could no longer redo them, and isolation in one round rests on that. |
| Compare setpoints within a tolerance | It allows only our law, and gives every liar that tolerance. |
| A policy class that wraps the program | Attacks make further instances of a policy, and each would start a process. |
| **A hook in the controller, and a flag for that node in the drawings** | Any policy works, and all other nodes are still checked in full. |

The price: a false setpoint from such a node is no proof. It is doubted only if it jumps. Malware that runs a second controller
on such a node uses the built-in law for it.

The protocol is lines of text, so that a shell script can speak it and a person can read it. It costs 32 to 37 µs a round, both
processes together, where the built-in controller and its plant took 8 (compiled, one pinned core of a loaded machine, six
programs for 20,000 rounds, three alternating pairs). An earlier trial had cost 24. Binary frames were not tried: this is 0.3%
of a round. The warm-up and `cpu_us_per_controller_round` leave a program's own time out.

With the C example on one node, fuzzed seeds 0 to 99 failed in the same two seeds as without it.

`PR_SET_PDEATHSIG` would end the child, but not what a wrapper script has started. So a shell leads the program's process group,
reads a pipe from the node, and kills the group when that closes. A timeout is counted in ten slices, so that a paused node or a
frozen machine does not wake up to a hang.

## The gate

`held = ["caught"]` fails a run whose only attack `--rounds` has dropped, but not one that kept a second attack, and a gate on
`safe` alone would pass. So the resolved scenario counts its dropped events, and any fails the gate. The judge evaluates the
gate, so `run`, `verify` and `sweep` cannot differ. A promise that is not named may not break, a figure without a value meets
no bound, and an inconclusive run passes nothing.

## The protocol's edges

Neighbors check only that a program's setpoint is continuous, so its arithmetic need not match ours. `timeout_s` holds for the first answer too.
The process is killed when its node crashes or the run ends. A sweep refuses to resume after the program was rebuilt.
