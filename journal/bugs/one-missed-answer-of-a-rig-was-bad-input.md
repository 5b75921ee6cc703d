# One missed answer of a rig, before round 0, was bad input

Found by a model that tested 8f5c3ec1. Modbus exception 11 gave status 2.

**Cause.** The first reading had one try.

**Fix.** It has three, unless the rig refuses the request's form.

**Test.** `test_one_answer_that_is_missed_before_the_run_is_no_bad_input`.
