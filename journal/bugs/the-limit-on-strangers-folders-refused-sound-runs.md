# The limit against forged folders refused sound runs, also those of 0.4.0

Found by a model that tested the tools. 640 controllers under a periodic denial of service for ten minutes left 11.5 million marks in 1.1 MB. `verify`, `report`, `explain` and `export` refused that folder as too large, and so did the end of `run`. It was never released.

**Cause.** The limit took it that records unpack to about ten times their size. What is periodic packs far better: `verdicts` 1,467 to 1, and `events` 428 to 1. Each short table was charged as a whole.

**Fix.** `verdicts` is read by row groups, so it is now charged by them. `events` is read whole, but its scenario says how many rows it can have, and it gets that much room.

**What failed.** Without any count of the spelled-out texts, `explain` took over 1 GiB for a forged reason. And the first mend opened the file again for each row group, so a tester made 1,000 groups take 1.3 GB. `groups_with_room` opens it once, for `export` too (`test_many_row_groups_take_little_memory`).

**Cost.** A forged `verdicts` of many small groups is no longer refused at once, and a stranger's scenario with very many bursts buys room for its `events`. A stored run that opens matters more.

**Wrong guess.** That a ratio tells a forgery from a record. It had already failed for [profiles](../../docs/known-issues.md#tables-and-stored-files), and I did not look for the same mistake in run folders.

**Tests.** `tests/tools/test_strangers_files.py`: `test_but_marks_that_are_only_many_are_read` and `test_all_the_events_of_a_scenario_are_read`. The second scales the limit down.
