# A log was ahead of its ledger

Models that tested backups found it three times. A store was copied with its ledger first, or had lost its newest entry.

- The next `inject` took the number of the lost order, and four true isolations became false ones.
- Without such an order, the resume waited for the lost one for ever.
- A resume with the run's own `--out` wrote its `Join` into the place of the lost entry, and only then refused. The copy could never be completed.

Nothing compared the logs or the folder with the store's ledger. Each segment now has the digest of the entries that its writer knew. A host checks its own logs before it joins, and any other before it fences that. It first puts back the entries and segments that its folder has. See [the design](../a-history-proves-itself.md).

A backup that lacks an entry which its logs knew can now be gathered, but not resumed. The tests are `test_a_log_that_is_ahead_of_its_ledger_goes_on_only_with_the_lost_entry`, `test_a_folder_whose_ledger_is_older_than_its_log_is_refused` and `test_gather_does_not_take_a_lost_entry_for_the_end_of_the_run`.
