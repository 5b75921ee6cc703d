# An FMU that aborted lost its last message

I found this while reading the code against the text of FMI 2.0 and the source of FMPy 0.3.32. A unit that logs an error and then aborts, as a failed assertion does, showed only "crashed: Aborted".

**Cause.** Errors were kept in the unit's process until the call returned.

**Fix.** They are printed at once, like warnings. The test is `test_a_unit_that_aborts_has_had_its_say`.

The same reading found no call outside the standard's table of states. A step that returns `fmi2Discard` ends the run; the standard only recommends a retry with a shorter step.
