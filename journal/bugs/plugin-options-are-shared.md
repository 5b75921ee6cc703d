# A plug-in that popped an option got it on one node, or on none

Found by a model that tested the clients and connectors afresh. The run was judged with other settings than its scenario stated.

**Cause.** All instances were given the scenario's own dictionary.

**Fix.** Each policy and attack gets a deep copy, as do the extra instances that attacks make.

**Test.** `tests/firmware/test_plug_in_code.py::test_each_instance_has_options_of_its_own`.
