# The fresh start of a user's plant breaks `safe`

**Open.** A model that tested plants gave one a soft start of 0.6 s and no snapshot, and restarted its host. The new instance's start-up was judged as a collapse of the grid, with status 1. Release 0.4.0 has it too.

**Cause.** The fresh start is only a note on the terminal. The judge is not told that the plant's state was lost.

**No fix was tried.** It needs a new record in the log and in `run.json`, which both the running judge and the final one read. Until then, give such a plant a snapshot.

**Test.** The xfail is `test_the_start_up_of_a_plant_that_starts_afresh_does_not_break_safe`.
