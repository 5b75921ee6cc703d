# An island was judged before its log had come

A model that tested 0.5.0 found that a run counted up to 15% of a taken-over island's rounds as missed, while `verify` found none.

The new owner's judge began on the island when only the ledger told of it. It took the time for strict, and kept that belief.

It now takes no island whose log has a hole.

The test is `test_an_island_is_not_judged_before_its_log_is_here`.
