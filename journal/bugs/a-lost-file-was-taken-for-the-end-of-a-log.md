# A lost file was taken for the end of a log

A model that tested backups found it. It deleted segment 6 of 55 from a `--store`, and resumed a run whose ledger had a break. The run went on from segment 5, and ended as `held`.

A log's end was found by probing 0, 2, 6, 14 and so on, so a missing name passed for the end, and got the tombstone.
Before a log is fenced, its folder or bucket is now listed. A log is also at least as long as any `Break`, `Release` or `End` of its writer says. A segment that the store lacks is put back from the host's own folder.
A model that tested this found that one machine's own folder passed over what the entries said. `test_a_folder_that_has_lost_the_log_of_a_break_is_refused` covers that.

It costs one listing for each fence, or two pages of a bucket's. The tests are `test_a_hole_in_a_log_is_not_taken_for_its_end`, and the simulation's climate `restored`.
