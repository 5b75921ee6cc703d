# `compare` of a live run takes an edit to a plug-in's import for the attack's harm

Found by a model that tested the fixes to the pages. It gave 10.5 V before the hijack had begun.

**Open.** No fix was tried. The run's mark has a digest of the plug-in's own file alone. A sweep already follows imports, and the mark could do the same.

**Test.** The strict xfail `tests/report/test_compare.py::test_an_edit_to_what_a_plug_in_imports_shows_in_the_mark`.
