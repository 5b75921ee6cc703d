# `gather --hosts` passed a missed liar in logs of 0.3.0

A model that tested 0.4.0 got status 0 from it, and 1 from `verify`. No mark is overdue before a lie has arrived, and those logs have no arrivals.
`verify` rebuilds them from the tables. The hosts' judges did not, and `--no-tables` left an empty `arrivals` table that hid the lack from `verify` too.

Now such logs are judged only from their tables, so they are always gathered whole. A second way of rebuilding arrivals was not worth having.
The first try went by the format of the last file read, and still passed on one host: today's `gather` adds a segment with the stores to an old log. The oldest format now counts.

The test is `test_a_log_of_an_older_release_is_judged_from_its_tables`.
