# The fresh start of a user's plant broke `safe`

A model that tested plants gave one a soft start of 0.6 s and no snapshot, and restarted its host. The new instance's start-up was judged as a collapse of the grid, with status 1. Release 0.4.0 has it too.

**Cause.** The fresh start was only a note on the terminal. The judge was not told that the plant's state was lost.

**Mend.** The plant process logs it, and it becomes a row of `faults.parquet`, which the running judge and `verify` both read already. The next 200 rounds are start-up, as a run's first are. The verdict lists the fault, so a reader knows that the model was reset.
My first version just left those rounds out. A model that tested it tripped four converters in them, and a gate passed the collapse. Nothing shows whether the start-up or something else made the grid unsafe, so over 20 unsafe rounds there now leave the island inconclusive. Another model laid a collapse across the end of those rounds, so the unsafe ones on both sides now add up. A start-up that stays safe leaves the verdict standing. Folders of 0.4.0 lack the record, and keep their verdict.

**Tests.** `test_the_start_up_of_a_plant_that_starts_afresh_does_not_break_safe` and `test_an_unsafe_grid_proves_nothing_while_a_plant_starts_afresh`.
