# An intact run was called damaged because its folder's name was not UTF-8

A model that tested the records found it. PyArrow encodes paths as UTF-8, and the judge took the error for damage. `run --out` with such a name ran to the end, and then failed.

The name is now refused with status 2, before a run starts. Opening every table by descriptor would have served the judge, but JSON output and pages cannot hold such a name either.

The test is `test_a_name_that_is_not_utf_8_is_refused_and_not_called_damage`.
