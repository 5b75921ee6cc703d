# The fresh start of a user's plant broke `safe`

A model that tested plants gave one a soft start of 0.6 s and no snapshot, and restarted its host. The new instance's start-up was judged as a collapse of the grid, with status 1. Release 0.4.0 has it too.

**Cause.** The fresh start was only a note on the terminal. The judge was not told that the plant's state was lost.

**Mend.** The plant process logs it, and it becomes a row of `faults.parquet`, which the running judge and `verify` both read already. The next 200 rounds are start-up, as a run's first are. The verdict lists the fault, so a reader knows that the model was reset.
Calling the island inconclusive was the other choice. But a host's restart should leave the verdict standing, and the rounds before and after are a fair test. Folders of 0.4.0 lack the record, and keep their verdict.

**Tests.** `test_the_start_up_of_a_plant_that_starts_afresh_does_not_break_safe` and `test_a_plant_that_starts_afresh_has_200_rounds_of_start_up_again`.
