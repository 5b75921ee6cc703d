# `gather` replaced a sound table by a backup's damaged copy

A model that tested backups copied a folder while its rows moved into tables, and truncated one of those files. Gathering the finished folder with that copy destroyed the only sound one.
Whole logs in a PART did not remake such a file either.

The files that an interrupted gathering had published were copied without a look at their digests, and the guard against shrinking skipped them.

Now each is taken from the first folder that has it with its digest. If none has, the tables are made from the logs, provided that those still have the rows. Otherwise the manifest names the file, as before.
Going on after a kill costs one more reading of the published files. The test is `test_a_damaged_span_gives_way_to_a_true_copy_or_a_whole_log`.
