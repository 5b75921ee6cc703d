# An attack's `Options` with postponed annotations crashed the run

Found by a model that tested the connectors. msgspec raised a `NameError` for `Literal`.

**Cause.** `runpy` takes the module out of `sys.modules`, where annotations are looked up.

**Fix.** A plug-in's file is a module that stays there, under a name made from its path. A copied class makes its Structs anew, as cloudpickle cannot
fill one in.

**Test.** `tests/firmware/test_plug_in_code.py::test_options_with_postponed_annotations_are_checked`.
