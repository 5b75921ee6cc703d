# All data in a class's module was pickled and compiled, used or not

Found by a model that tested the plug-ins. Beside 200 MB of training data, a run of 0.4 s took 15 s and 1.5 GB.

**Cause.** The fix for changed globals sent every global, as one literal in a Python file.

**Fix.** A global of over 1 MiB goes only if a function that the run can call names it. Smaller ones always go, and so does everything if that code looks names up, as by `getattr`. The pickle is
a comment in the file. That case now takes 1.4 s and 330 MB, uncompiled.

**Cost.** Large data that the class uses is still copied at each `build`: only the receiver can tell whether an import gives the same.

**Test.** `tests/firmware/test_plug_in_code.py::test_large_data_is_sent_only_if_the_run_can_use_it`.
