# `durable` was called broken if a slow write was out across the seam of two chunks

A model that tested the verdict found it: the same store held in a run of 1,024 rounds, and not in one of 1,030. A write that is out may hold any setpoint since the last one ended, but the judge remembered only the present chunk's.

It now carries that set from chunk to chunk, and empties it at each commit. The set is no wider than before.

The test is `test_such_a_write_breaks_no_promise`.
