# A small table, a device or a pipe took all memory or time

Found by a model that tested 8f5c3ec1. A Parquet file of 6 kB unpacked to 20 GB, a `[[series]]` read `/dev/zero`, and a named pipe made `check` wait for ever.

**Cause.** The limits were on packed bytes. The name of a series' file was checked on one of two ways to it.

**Fix.** `scenario/parquet.py` adds up the unpacked size before it reads. Numbers are counted from the footer. Text is decoded in batches so small that even the longest possible cell in each row would fit, and thrown away. Lists and records, which no reader uses, are not decoded. Every file that a scenario names goes through `named_file`.

**Test.** tests/tools/test_strangers_files.py, under a cap on memory and time.

**Cost.** Two million rows with times as text take 0.70 s to read, and took 0.05 s.

**What would not do.** The footer's uncompressed size counts a repeated text once. Reading text as a dictionary covers only that encoding, and shared prefixes repeat a text as well. The first version measured a categorical column as its codes, although the reader then spells it out.
