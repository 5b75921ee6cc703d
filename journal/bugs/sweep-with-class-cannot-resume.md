# A sweep with a class never resumed in a new process

Found by a model that tested the connectors. It was refused as another sweep.

**Cause.** The digest held a temporary path, and a pickle with a random tracking id.

**Fix.** A class goes by a fingerprint: its pickle without tracking ids, the order of sets, the identity of strings and the cell's file name. Two
classes with one name are labelled with it, and old figures are redrawn with their tables.

**Test.** `tests/firmware/test_plug_in_sweeps.py::test_a_sweep_with_a_class_resumes_in_another_process_unless_it_changed`;
`tests/tools/sweep/test_sweep_study.py`: `test_two_classes_with_one_name_have_two_labels`, `test_figures_keep_up_with_their_tables`.

**Since then,** [a class runs in a fork and a file in a fresh interpreter](../a-class-means-a-fork.md). Nothing is copied, so this cause is gone, and with it the code and the tests of that copying. `tests/plugins` has the cases that still apply.

The tester's script asks that another process reuse a class's runs. That no longer applies, as no process can tell whether another's class was the same.
It is refused with the advice to use a file: `test_a_sweep_of_a_class_says_why_another_process_cannot_resume_it`.
