# A sweep ran the caller's old module, and recorded the edited file's digest

Found by a model that tested the plug-ins. Resumed from a shell, the sweep had two seeds of the old code and two of the new.

**Cause.** Forked workers use the modules that the caller has imported. The sweep's identity had only their files.

**Fix.** Such modules are compared with a fresh import, in a process apart. Whatever differs is part of the identity.

**Rejected.** Importing them afresh would drop, in silence, a model that a notebook had put in one.

**Cost.** If the caller has imported a module whose state differs at each import, as with a clock's reading, the sweep resumes only in that process.

**Test.** `tests/firmware/test_plug_in_code.py::test_a_sweep_knows_that_it_ran_the_callers_module_and_not_its_file`.
