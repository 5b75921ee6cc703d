# A program's files were spoiled as they were handed back

A model that tested programs saved a result by a rename, and found it appended to the last run's. A file of mode 600 came back as 644.

**Cause.** Programs wrote into a mirror, and gridsieve guessed how to pass that on.

**Fix.** [Programs run in place](../programs-run-in-place.md), which also has the cost.

**Test.** `test_what_a_program_writes_lands_as_it_would_without_gridsieve`.
