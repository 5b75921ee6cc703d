# A rerun on many hosts destroyed a finished folder that lacked its manifest

A model that tested backups found it. A start that failed its roll call removed all of `state/`, and one that succeeded overwrote the tables.

**Cause.** A folder without `records/` was called new, and a new folder's `state` was removed after a failed start, whoever had made it.

**Fix.** A folder with any store, table or tape is not new. A failed start removes only the files that were not there when it began.

**Tests.** `test_a_finished_run_outlasts_the_commands_that_follow_it` and `test_a_refused_start_removes_only_what_it_has_made`.
