# A stranger's run folder or profile took all memory or time

Found by the models that mended the same mistake in a scenario's tables. A table of a few kilobytes with 60 million rows, and a profile with 100 million, took gigabytes. So did a log's segment that stated a large length, count or number. A folder whose `run.json` was edited to claim 100 million rounds kept `verify`, `report`, `gather` and `export` busy until they were killed.

**Cause.** Each reader believed the sizes that a file states. The manifest is no defence, since whoever edits a folder can write that too.

**Fix.** One rule, in `system/unpacking.py`: what is in memory together may unpack to 1 GiB plus 100 times its packed size. Tables, segments, the log's index, checkpoints, the kept verdict and a profile's rows are counted before they are unpacked. A `run.json` that claims 100,000 rounds more than any row or fault tells of is named as damaged. `export` used to pass over such damage, and wrote an empty data set with status 0. It now fails.

**Test.** tests/tools/test_strangers_files.py, under a cap on memory and time.

**Cost.** A Parquet profile of over 16 million rows is refused if it takes less than about a byte for each further row and a half.

**What would not do.** A fixed limit refuses the faults of a long soak, and a fixed ratio refuses a calm run. A limit for each whole file refuses a run with many liars, so long tables are counted by the rounds that are read together. The first version counted a short table's files as it read them, and had spelled out a gigabyte by the time that it refused.

**Open.** A thinned round takes as long to judge as any other, and an honest soak may have thinned nearly all of its rounds. So a small folder that claims to have done that, or to have had a long fault, still takes hours. The judge would have to step over such spans. The test is marked as expected to fail. A Parquet footer that understates its pages is believed, as `test_a_footer_that_understates_its_pages_is_not_believed` shows. PyArrow gives neither a page's header nor a pool with a limit, so a check needs a parser of our own for each page. That was not built. A checkpoint's arrays are counted, but the indexes in its pickle are not, and a profile's times take far more than is counted for them. `test_a_checkpoint_of_a_few_bytes_takes_little_memory` and `test_so_does_one_with_a_column_of_times` are expected to fail.

This limit later [refused sound runs](the-limit-on-strangers-folders-refused-sound-runs.md).
