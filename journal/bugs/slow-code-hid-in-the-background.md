# Slow code in a thread or a child passed for real time

A policy could start a thread or a process, return at once, and have its work done there, however long that took. The run was called real time.

**Cause.** A plant looked only at controllers that had not ended their round.

**Fix.** A user's policy or program has not finished while a thread or child of it wants a core. Time waits for that, and its CPU time is own time, under the same budget. Its sleep is not, or each idle thread would be slow code.
In each round, the plant reads the CPU clocks of such a node's processes and the list of its children. It looks at each thread only if they have used a quarter of a round, if there is a new child, or in every fifth round. Built-in policies cost nothing.

| other option | why not |
|---|---|
| Compare each node's CPU time with the length of its rounds. | A thread that spins for ever gets just under one round in each. |
| Name code that is running whenever a round ends, and do not wait. | On full cores, that names a thread that needs a tenth of a round. |

## Orphans, and strict time

That fix left two ways open. A process whose parent had exited was no longer below the controller, and in strict time nobody looked.

The parent of the fork servers now adopts all orphans and reaps them. A controller puts its process id into `RLIMIT_LOCKS`, which descendants inherit and Linux no longer enforces, so each orphan shows whose it is.
In strict time, a node's fork server keeps the same account just before each round's end. It follows work that goes on ten times in a round until that rests. So a thread that needs 0.8 of every round is not named.

| other option | why not |
|---|---|
| The controller adopts its own orphans. | It cannot tell them from the user's children. It would steal their exit status, or heap up zombies. |
| Know a family by its process group or session. | A daemon leaves both. A group changes who gets Ctrl-Z, and a session how Linux shares the cores. |
| The plant looks in strict time too. | With `--spread` it is on another host, and on a rig it waits for the rig. |

Work that a process outside the node does for it, such as a server's, counts only while the code waits for it.

The tests are `TestWhatCodeLeavesRunning` and `tests/engine/live/test_live_background.py`.
