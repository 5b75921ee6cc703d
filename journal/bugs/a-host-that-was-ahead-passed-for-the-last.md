# A killed open-ended run still gave 0 if the host that left was ahead

A model that tested [the first mend](a-host-that-left-passed-for-a-stop.md) held host 0's cell back by 14 s. Host 1 left by Ctrl-C, and host 0 was killed 3 s later, in an earlier round. `gather` said `held`.

That mend compared the rounds of different cells, which do not say who ended last. The gathering now compares their times by the wall clock, from each cell's paces. A host that is killed before it has logged anything later than the other's leaving still cannot be told from one that died before it.

The test is `test_nor_did_one_that_was_ahead_of_a_cell_that_ran_on`.
