# A sound Parquet profile of over 16 million rows was refused

This was the stated cost of [the limit on what a file may unpack to](a-strangers-run-folder-took-all-memory.md). 0.4.0 read such a profile.

**Cause.** A row was counted as 64 bytes, and took about 80. I blamed the arrays of rounds, and making fewer of them alone changed nothing. The peak was a set of all row numbers, in the search for a repeated header.

**Fix.** That set is gone, and a row counts as 32 bytes. A year of seconds with `step_s`, 31.6 million rows, is read in 979 MiB. 0.4.0 took 2,495 MiB.

**Cost.** A column of times is read as text, which takes about 190 bytes a row. So a small file with one can now take 6 GB, where it could take 3.

**Open.** Over 33 million rows that pack very well are still refused. The reader would have to take them in batches.

**Test.** `test_a_sound_profile_of_each_second_is_read_however_well_it_packs`. Its case of two years is expected to fail.

**Why the limit stays.** 0.4.0 took 9,490 MiB for a file of 421 KB with 100 million rows. That is worse than a refusal, which CSV gets round.
Dropping equal rows while reading would fit the sound case into little memory. I guessed that this would change when a `load` event ends, and a trial showed that it does not. But the steps of a table with `bus_column`, the advice for an energy, the search for a row of totals and the notes' counts all need every row. So it was not built.
