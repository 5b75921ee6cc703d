# Under `ulimit -f`, a live run failed with "File too large" and no cause

A model that tested live runs saw it. The spool is a sparse file in memory of many gigabytes, and the limit covers it too.

The limit is now checked with the others before the start, and the message says how to lift it. The test is `test_so_is_a_limit_on_the_size_of_files`.
