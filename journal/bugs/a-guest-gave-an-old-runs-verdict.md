# A guest gave an old run's verdict for one that was refused

A model that tested failing hosts found it. A new run was given an old run's `--store`. Host 0 was refused, but host 1 took it for lost, stood in, and put the old `held` into the new folder.

**Cause.** Guests were exempt from the check for a finished store.

**Fix.** Only a guest that host 0 has called, that has records of the run, or that is given `--resume` is exempt.

A tester of backups found its mirror. With `--resume` and `--data`, guests said that their run had ended, and exited with 0, although host 0 was beginning a new one under the same `--out`. They now compare the scenario, and ask the store or host 0 which run is meant. Without a store, a guest of a finished run therefore waits for host 0 for `--wait`.

**Test.** `test_a_finished_run_outlasts_the_commands_that_follow_it`.
