# A cell's class with a private slot could not run live

Found by a model that tested the fixes. It failed with an `AttributeError`, as at a099cb5.

**Cause.** cloudpickle leaves a class's slots out of its copy by their names, and overlooks that a private one is renamed.

**Fix.** They are left out by their type.

**Test.** `tests/firmware/test_plug_in_globals.py::test_a_cells_class_may_have_a_private_slot`.
