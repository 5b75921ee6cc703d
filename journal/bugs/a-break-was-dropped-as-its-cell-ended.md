# A break was dropped as its cell ended

A model that tested 0.5.0 had a helper leave just as the judge found a break. It was never shown during the run, and `--fail-fast` never fired.

The judge told each break once, to the island's cell, and a cell that is ending logs no more. An order to thin could be lost likewise, which ended all thinning on that host.

The judge now repeats both at each step, until the ledger or the log has them.

The tests are `test_a_live_runs_break_is_told_until_the_ledger_has_it` and `test_an_order_is_given_again_until_the_log_has_it`.
