# A sweep imported the caller's modules again, and so emptied a file that one of them opens

**Open** in part. Found by a model that tested the connectors. It was a regression of [the fix for stale modules](sweep-stale-imported-helper.md).

**Cause.** To learn whether a module in memory still was what its file gives, the sweep imported it twice more, in other processes.

**Fix.** It imports nothing. What the module holds is part of the sweep's identity, whether or not the file would give the same.

**What lost.** An audit hook could refuse the writes of such an import, but it does not see those of native code.

**What is open.** Two unchanged sweeps are now refused as other sweeps: one that is resumed without importing that module first, and one whose plug-in uses `getattr` beside a clock's reading.
Only a second import could tell, and a lost file is worse.

**Test.** In `tests/firmware/test_plug_in_sweeps.py`, `test_a_sweep_does_not_import_the_callers_module_again`. The two cases that passed before are strict xfails there.
