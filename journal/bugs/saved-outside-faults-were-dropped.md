# `gather --island` and a second `verify --outside` dropped saved faults

Models that tested 0.4.0 found `outside.toml` emptied after `gather --island`, and holding only the newer fault after a second `verify --outside`. Neither command said so.

Saving a verdict rewrote that input from the verdict, and the hosts' verdict knows of no outside fault. A file given to `--outside` took the place of the stored one, though the manual says "add".

Now faults add up, and one that is told twice counts once. The file is written only when a fault is added. The hosts' verdict is not used once the folder has faults,
and a `Run` that was opened before they were saved refuses to save. The cost is that a wrong fault has to be taken out of `outside.toml` by hand.
The tests are `test_outside_faults_add_up_and_outlast_every_gathering` and `test_a_run_that_was_opened_before_a_fault_was_saved_cannot_drop_it`.
