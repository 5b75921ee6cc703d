# A stop beside a lost helper ended the run in the past

A model that tested the change to [`--spread`](../a-round-needs-all-its-helpers.md) found it. It killed a helper near round 280, and gave `stop` 18 s later. The answer was 2,190 rounds. The run ended after 338 as `held`, and an overload in round 600 never ran. 0.5.0 did not have this.

The owner's clock had run on through rounds that did not count. The new crew began far behind the stop, and a cell that is far behind does not catch up. I had seen that the figure could be wrong, and had taken that for harmless.

A stop now records how far each island had got, and a cell that has gone back since goes by that. To know it, `stop` first asks all owners, which takes up to a second more if one is silent.

The test is `test_a_cell_that_goes_back_after_a_stop_runs_as_far_as_that_said`.
