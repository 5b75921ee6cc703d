# A table in SQLite passed for a log

Two models that tested [the mend for old logs](an-old-log-barred-a-rejoin.md) gave a policy its gains in SQLite, and edited one host's copy before it rejoined. It was let in, and a run of two sets of gains gave 0.

Any file that was open for writing counted as output, and SQLite opens its files for both reading and writing. An unchanged file now counts as output only if it is open for writing alone.

The cost: an old log that is open for both, and first written in a later round, bars a rejoin again. That refusal names the file, which is milder than a verdict on mixed data.

The test is `test_an_unchanged_file_that_is_open_for_reading_is_data`.

A later model edited such a table with a tool that stayed open, so the edit was only in SQLite's `-wal` file, and the host was let in. That file now counts too, unless it is empty. The test is `test_an_edit_that_is_still_in_sqlites_log_counts`.
