# A sweep resumed after a file beside its plug-in had changed

Found by a model that tested the connectors. One was the weights that an option names, and one a module that `__init__` imports after it has edited the path.

**Cause.** An option's file was looked for only beside the scenario and in the working folder. An import that could not be found yet was passed over.

**Fix.** Both are looked for beside the plug-in. Code that edits the path has its folder searched, the one above, and those in either that it names.

**Cost.** A module in any other folder that a function adds to the path is still not watched.

**Test.** `tests/firmware/test_plug_in_sweeps.py::test_a_sweep_watches_what_lies_beside_its_plug_in`.
