# A file that was first read late was on no record

A model that tested resumes and replays edited such a file, and both went on with it. The replay of a broken run passed.

**Cause.** The ledger had only what was read by the end of `__init__`, and `code.zip` only what the top level read.

**Fix.** A run on one machine enters each new file in its ledger, and the last segment's mark has all that was read. A resume and a replay take those files first, and compare them. The replay of a killed run still knows only of those read by its start. My first mend took the replayed folder's own records for such files, so a shrunk run could not be replayed without it.

**Test.** `test_a_replay_has_the_data_that_its_run_read_and_a_mends_modules` and `test_a_resume_is_refused_after_an_edit_of_a_file_that_was_read_late`.
