# A break that was shown ended as inconclusive

Models that tested failing hosts saw it in several releases. Two of five hosts were lost after the feed had shown a break. The island's log could not be fenced, and the verdict only said that the break had been announced.

The verdict came from the rows alone. `run.json` now has the ledger's breaks, and the judge upholds each, in the run, `gather` and `verify` alike.
A judge that has every row of an island that ran in one epoch still decides by the rows. Else a later release could never take back a false `broken`, and `--outside` could excuse nothing.

The tests are `test_a_log_that_the_ledger_has_given_up_does_not_count_though_it_turns_up` and `test_only_whole_rows_of_one_epoch_overrule_a_break_in_the_ledger`.
