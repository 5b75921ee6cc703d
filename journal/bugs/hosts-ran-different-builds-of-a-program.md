# Hosts ran different builds of a program

Found by a model that tested 8f5c3ec1. A gate passed a broken build, as the node's host still had the one before.

**Cause.** The run's mark had the digests of plug-ins only.

**Fix.** It also has those of the files that commands and options name, from the code that sweeps use. A host that differs, or lacks one, is refused by the file's name.

**Test.** tests/engine/cluster/test_same_files.py.

**Cost.** An interpreter in a command must be the same build everywhere. And [an old log barred a rejoin](an-old-log-barred-a-rejoin.md).

A model that tested this found that `compare` did not note such files. It does now: `test_two_runs_with_other_data_are_said_to_differ`.
