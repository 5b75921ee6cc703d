# A program that closed its output had no time to exit

A model that tested firmware found that a program which closes stdout and then saves its files was killed at once.

**Cause.** The end of its output was taken for its exit.

**Fix.** The engines wait for the process too, within the same second. A live node's parent cannot `wait` for it, so it looks in `/proc`.

**Test.** `test_a_program_that_closes_its_output_first_has_its_time_to_exit_too`.
