# On a full disk, `export` did not say where it was writing

Seen by a model that tested the tools. A failed write has no file name, so the message was only "No space left on device".

**Fix.** The tools that fill a folder add its name to such an error.

**Test.** `tests/tools/report/test_export.py::test_a_full_disk_names_the_folder`.
