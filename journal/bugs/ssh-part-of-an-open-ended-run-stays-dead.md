# In an open-ended run, a part that got SIGTERM was never started again

A model that tested the operator's tools found it. An orderly reboot would do the same.

Ctrl-C is the normal end of such a run, so the part exited with 0, and host 0 starts only failed parts again. A part that has not seen the run's end now exits with 3.

The test is `test_a_part_that_is_told_to_end_is_started_again_in_an_open_ended_run`. It costs nothing.
