# A resumed sweep mixed the runs of two FMUs

Found by a model that tested 8f5c3ec1. It kept the old export's `held`, and never ran the new one.

**Cause.** The sweep looked for files among the scenario's words, and `Unit.fmu:FMU` is none.

**Fix.** It watches each file that the resolved scenario loads.

**Test.** `test_a_sweep_is_not_resumed_with_another_export`.
