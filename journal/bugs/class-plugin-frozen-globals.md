# A class kept the globals of its first run

Found by a model that tested the connectors. A loop over a global threshold gave the first value's result every time.

**Cause.** cloudpickle tracks classes. Loading the pickle in the caller's process found the user's class, and bound its methods to a frozen copy of
the globals.

**Fix.** Classes are pickled without their tracking id, so they load as new ones.

**Test.** `tests/firmware/test_plug_in_code.py::test_a_cells_class_sees_its_globals_as_they_are_and_is_left_alone`.
