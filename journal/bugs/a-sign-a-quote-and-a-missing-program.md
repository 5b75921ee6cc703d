# `P+` took the column `P-`, a large CSV was refused, and `check` passed a missing program

Leads from a model that tested the connectors. The CSV had a space before its quotes, and loaded while under 256 KiB.

**Cause.** A sign counted as styling. Arrow's reader keeps a quote that follows a space. Only a run looked for the program.

**Fix.** Signs must agree. Such a file is read row by row. `check` looks for the program as a run does.

**Cost.** `check` needs the program to be built.

**Test.** The last two of `tests/scenario/test_misread_tables.py`, and `tests/firmware/test_program.py::test_check_refuses_a_program_that_is_not_built`.
