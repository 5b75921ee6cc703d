# A sweep cannot resume if its class's module has a frozen class of attrs

**Open.** Found by a model that tested the fixes, also at a099cb5. The unchanged sweep is refused as another one, and nothing is lost. It saw the same with loguru's `catch` and a script's pydantic model.

The likely cause is that attrs writes the hash of a string into the code of `__hash__`, which differs in each process and goes into the class's fingerprint. No mend was tried. A plug-in's file resumes.

**Test.** The strict xfail `tests/firmware/test_plug_in_sweeps.py::test_a_sweep_resumes_beside_a_frozen_class_of_attrs`.
