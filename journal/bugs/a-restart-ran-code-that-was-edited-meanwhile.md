# A restart ran code that was edited meanwhile

A model that tested the connectors saved the next version of a policy during a live run. A restarted node ran it, its neighbors isolated it, and `stale` was falsely broken. It also rebuilt a program during a run, and passed a gate that the first build fails.

**Cause.** Each start read the disk. For a policy that was a regression, made by [loading some files in each controller](forks-shared-a-plug-ins-open-files.md).

**Fix.** The host keeps the text of policies and attacks. Their modules, the files that a policy holds open, and a program's code cannot be kept so, since they are found by their paths. A start that needs one of those compares it with the run's beginning, and otherwise ends the run with 3 and the file's name.
Sharing more loads took that check from their open files for a while, which another model found. It also showed that a module which a policy generates at each load must be left out. An attack's is not.
A check at the run's end would be simpler, but would spoil runs that never read the new version.

**Test.** tests/plugins/test_plug_in_edits.py.

**Not covered.** Of a command's arguments, only those with a suffix of code count, since any other may be a log. The file of an attack that was only injected, and data that a policy opens in `__init__`, are read anew at a live restart, as in 0.4.0.
