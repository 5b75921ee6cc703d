# One island's FMU ran another island's model

Found by a model that tested 8f5c3ec1. Two PythonFMU exports of one script gave both islands the first model, so an overloaded grid was `held`. Two instances of a unit that allows one for each process shared their state, and a gate passed.

**Cause.** Islands share a worker process. The units met in its `sys.modules`, or in a library that the loader maps once.

**Fix.** Each instance runs in a child process. See [a process for each FMU](../a-process-for-each-fmu.md), which has the cost.

**Test.** `test_each_instance_has_a_process_and_a_folder_of_its_own_and_is_terminated`, in tests/plant/test_plant_fmi_rules.py.
