# `gather` emptied a finished run that lacked one table

A model that tested the records found it. With `rounds.parquet` removed, or with a `run.json` that a backup had taken in mid-run, `gather` rebuilt the folder from no logs, dropped every key, and sealed the result.

It guessed from two files whether the folder held anything, deleted the old records, and only then read the logs. Each guess had a case in which it was wrong.

Now nothing is deleted first. The records are made in a draft, which replaces the folder's only if it rests on no less; [safe gathering](../safe-gathering.md) has the design. A sealed folder without logs is left alone.

The test is `test_a_finished_folder_that_lacks_a_file_keeps_the_rest`. Gathering a second time needs room for a second set of tables, and every gathering reads its files once more, to check that they arrived.
