# A program crashed unseen after its last answer

A model that tested firmware had it answer and then segfault, in the last round or just before its node's crash. The gate passed on both engines.

**Cause.** Only the next question showed a death.

**Fix.** Before a node is killed and at the run's end, the engines look whether its program has ended with a signal or an error. One that is still busy gets up to 1 s to come to rest.
How it ends once its input is closed is not judged, since a program for 0.4.0 never saw that.

**Test.** `test_a_program_that_dies_after_the_last_answer_of_its_life_fails_the_run` and the next.

**Cost.** A program that never sleeps costs that second at the end, and at each virtual crash. A live crash is not delayed, so a program that has not died by then is just killed.

The first mend watched only the command's own process. A model that tested it put a script without `exec` in front, which sleeps while its child works and dies. Now its descendants must be at rest too. Waiting for all their threads went too far: beside an idle task, that wait tripped a sound program's watchdog. The test is `test_a_wrapped_program_that_dies_after_its_last_answer_fails_the_run`. The script must pass its child's status on.
