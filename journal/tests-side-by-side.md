# Tests on the wall clock run side by side

**Problem.** `.ci/run` took 29 minutes on 32 cores. On each of two Pythons, 3 minutes went to the tests that need no clock, and 8 to 11
to the 73 that do, one at a time. Those mostly wait.

| option | result |
|---|---|
| five workers that share all cores and ports | 187 s, but 2 of 73 failed. Three tests pin a run to the highest core, and so met there. |
| one at a time (5c4f6d0) | 578 s on 2 cores; all pass, but for one that needs a third core and skips |
| each worker has 4 cores and a range of ports of its own | four workers on 16 busy cores: 225 s on Python 3.11 and 206 s on 3.15; all pass |

**Choice.** The last. `tests/machine_share.py` deals out cores and ports, so no test knows of the others, and a machine with fewer than
8 cores runs one at a time. The disk is still shared. No test's limits or timing changed.

Ports needed dealing too. A host that rejoins must get its old UDP ports back, and one test took them from among those that the
system gives to anybody. Runs on one machine ask the system for each port, and cannot clash.

**The other tests** were dealt out by file. I had guessed that the long tests bound that phase, such as the 500 flipped bits. That one
takes 18 s. The bound was a file of many short ones, `test_outside_virtual.py`, with 147 of all 902 s. Now only the tests that share a
module's fixtures stay together, so no fixture is made twice. The longest such group, the site study's, takes about 50 s. No test had
to be split.

**Not done.** The two Pythons still take turns, and nothing runs beside the tests on the wall clock. Overlap would save a few minutes, and
would put the disk traffic of the other tests, which leave 0.9 GB of files, under runs that measure their syncs.
