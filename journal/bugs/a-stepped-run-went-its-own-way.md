# A stepped run went its own way

A model that tested `start` and the environments found that a second run tested the old plug-in, that `random` ignored the seed, that no episode closed its plant or drew a new liar, and that a live run's faults were left out. The reward counted meters.

**Cause.** Stepping had its own shorter copy of what `run` does.

**Fix.** [Its islands run as those of `run` do](../a-process-for-each-stepped-island.md), and end in one way, also when they are discarded. An episode resolves its scenario with its own seed. The mean is of the converters. My first mend read the scenario's file again at each `reset`, so an edit reached later episodes. It is now read once, and a changed table is refused.

**Test.** The second half of tests/engine/test_stepping.py.
