# A damaged Parquet footer aborted the command

A wrong bit in the footer of a short table, or of a profile, ended the process with `terminate called after throwing 'parquet::ParquetException'`.

**Cause.** Of 2,080 flipped bits in one footer, 67 aborted PyArrow 27, all in `row_group().column()` or in its `statistics`. Those two let a C++ exception escape. Opening and reading never did.

**Fix.** `column_chunk` first asks the reader for a batch of no rows. That makes the same checks as `column()`, raises, and unpacks no page, so a file that would take all memory is still refused in time. The statistics need only that the chunk and the schema agree on the type.

**Not chosen.** The manifest's digests would spare only folders that have one, and no profile. A fork for each file costs milliseconds, and is not safe beside threads.

**Test.** `test_no_reader_of_tables_aborts`.
