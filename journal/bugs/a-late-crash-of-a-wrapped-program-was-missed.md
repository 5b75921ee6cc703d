# A late crash of a wrapped program was missed

**Seen.** `test_a_wrapped_program_that_dies_after_its_last_answer_fails_the_run` failed once in CI, at a1d5d262 on Python 3.11. The program's traceback was printed, and the run was `held`. Neither the test nor `firmware/program.py` had changed since f1b457b2.

**Cause.** Not traced. `check_alive` gives the program 1 s to come to rest, and the test's computes for 0.7 s before it unwinds and exits beside other tests. Or both of its looks missed the child and the wrapper.

**Lead.** Both guess from the processes' states. The exit status that `dismiss` awaits is a fact, but a program may rightly exit with an error once its input is closed.
