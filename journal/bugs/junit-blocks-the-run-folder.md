# A refusal's JUnit file blocked the corrected command

Found by a model that tested the connectors. `--junit out/junit.xml` made the run's folder, which was then not empty.

**Cause.** The file was written after bad input too.

**Fix.** It is not written after bad input if it would be the first file in that folder.

**Test.** `tests/firmware/test_gate.py::test_a_refusal_leaves_the_run_folder_free_for_the_corrected_command`.
