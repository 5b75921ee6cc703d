# A judge missed the last segments of a file that it had thinned

A model that tested 0.4.0 read this in the code. A test that forces the order of the steps showed it: two segments were never seen.

**Cause.** The judge remembers how far it has read each file. If a file grew and was closed during one of its steps, it thinned that file, and then read on from a place that had moved.

**Fix.** When it finds a file closed, it reads that from the start once, and passes over the segments that it knows.

**Test.** `test_a_judge_misses_no_segment_of_a_file_that_closed_while_it_worked`.
