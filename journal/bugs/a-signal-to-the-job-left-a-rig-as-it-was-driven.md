# A signal to the whole job left a rig as it was driven

A model that tested rigs sent SIGUSR1 to each process, as a scheduler does, and the setpoints were not put back.

**Cause.** The keeper ignored only three signals.

**Fix.** It ignores all that can be ignored.

**Test.** `test_no_signal_to_the_whole_job_ends_the_keeper`.
