# `compare` of a live run took an edit to a plug-in's import for the attack's harm

Found by a model that tested the fixes to the pages. It gave 10.5 V before the hijack had begun.

**Cause.** The run's mark had a digest of the plug-in's own file alone.

**Fix.** The digest covers the local modules that its import statements reach, as a sweep's does. `compare` loads the plug-ins first, since one may add to the import path.

**Cost.** Hosts with different versions of such a module now refuse each other.

**Test.** `tests/tools/report/test_compare.py::test_an_edit_to_what_a_plug_in_imports_shows_in_the_mark`.
