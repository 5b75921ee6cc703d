# `gather` took a store's errors for lost files

A model that tested buckets found it. Two answers of `503 SlowDown` made `gather --store` save an inconclusive verdict that blamed the controllers. The bucket's client tries only twice, as a running host asks again by itself.

**Fix.** `gather` asks again for `--wait`. If the store still fails, the command ends with 3 and saves no verdict. A store that has never answered is reported at once.

**Tests.** `test_a_reader_outlasts_a_stores_errors_and_never_takes_them_for_a_lost_file` and `test_gather_saves_no_verdict_from_a_store_that_fails`.
