# Plug-ins that take their process down

A plug-in that calls C can exit, crash, hang or print. At 199df50 a virtual run of one island ran in the command's own
process, so `exit(0)` gave status 0 and no verdict. A plug-in that had used OpenMP while loading hung in every forked
worker. And `gridsieve.run` failed inside a `multiprocessing.Pool`, whose workers may have no children.

| option | why, or why not |
|---|---|
| `atexit` hooks and `faulthandler` | Miss `_exit` and hangs, and cannot finish the folder. |
| A fresh interpreter for each worker | Cures OpenMP too, but each run of a sweep would import everything and load the plug-in's model again. |
| **Forked workers under a supervisor** | A fork costs milliseconds. Chosen whenever a scenario has a plug-in, even for one island. |

A worker writes its round and node into a shared word before each step, so the supervisor can name the node whatever
became of the worker. With a plug-in, a segment is logged at least every 100 rounds, and those rounds are judged.

A hang is 30 s in one step. Starting has no limit, since a model may take minutes to load, and neither has a run at a
terminal, where somebody may be in a debugger. SIGTERM ends either after a second, and names the node.

A file is first run in a throwaway child, since it can exit while it loads. That runs it twice, which is the price.

**OpenMP.** Before a fork, `omp_pause_resource_all` ends the runtime's threads, and the child asks for one thread. That
cured the hang, but a scikit-learn plug-in then took 42 s and 325 s of CPU on a busy machine: it trained on 32 spinning
threads while loading. The command now defaults `OMP_NUM_THREADS` to 1, as live runs always did.

**Pools.** Python forbids a daemon's children lest they be orphaned. These die with their parent by
`PR_SET_PDEATHSIG`, so the flag is lifted for the fork.
