# A path with `..` was looked for beside a link, not beside its target

Found by a model that tested the connectors. A program was refused, or another one of that name ran in silence.

**Cause.** `os.path.abspath` removes `..` as text.

**Fix.** A path is resolved by the kernel's rule up to its last `..`. Later links stay, since a virtual environment's Python is one.

**Test.** `tests/firmware/test_program.py::test_two_dots_in_a_path_leave_the_folder_that_a_link_names`.
