# `verify` said that its verdict matched an empty `summary.json`

A model that reviewed 0.4.0 replaced the file by `{}`. A key that the saved file lacks counts as equal, for the sake of older releases, so all did.

Now a file without promises counts as unreadable. The test is `test_an_empty_summary_matches_no_verdict`.
