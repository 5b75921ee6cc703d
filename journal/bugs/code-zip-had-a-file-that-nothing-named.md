# `code.zip` had a file that nothing named

A model that tested run folders found its `credentials.py` in one.

**Cause.** Any file that a plug-in opened was kept if it ended in `.py`.

**Fix.** No such file is kept. A module that no import statement finds must be listed under `files` to travel with the folder.

**Test.** `test_a_run_folder_holds_what_was_named_and_no_secret`.
