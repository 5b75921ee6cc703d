# An FMU was refused for units that it did not list

Found by a model that tested 8f5c3ec1. Older OpenModelica exports have no `UnitDefinitions`, and gave status 2.

**Cause.** FMPy validated the whole description.

**Fix.** It no longer does. What a run needs is checked where it is used.

**Test.** `test_a_stated_unit_is_converted_whether_or_not_it_is_defined`.
