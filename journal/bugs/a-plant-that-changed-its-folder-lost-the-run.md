# A plant that changed its folder lost the run

Found by a model that tested 8f5c3ec1. A virtual run with a relative `--out` could no longer write its log. A policy could do the same.

**Cause.** The worker that runs the user's code kept the run's folder as a relative path.

**Fix.** The path is absolute, and a worker goes back to its folder after each island.

**Test.** `test_a_plug_in_that_changes_its_folder_does_not_move_the_run`.
