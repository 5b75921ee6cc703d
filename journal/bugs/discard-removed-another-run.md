# `discard()` removed another run

A model that tested stepping changed its working folder, and lost a finished run of the same relative name.

**Cause.** The folder was kept as it was given.

**Fix.** It is made absolute at the start.

**Test.** `test_discard_removes_its_own_folder_whatever_the_working_one_is_by_then`.
