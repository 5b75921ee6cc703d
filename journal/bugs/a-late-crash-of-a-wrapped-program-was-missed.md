# A late crash of a wrapped program was missed

**Seen.** `test_a_wrapped_program_that_dies_after_its_last_answer_fails_the_run` failed once in CI, at a1d5d262 on Python 3.11. The program's traceback was printed, and the run was `held`.

**Cause.** A busy program had 1 s of wall time to come to rest. The test's computes for 0.7 s, and then needs some milliseconds of a core to unwind. Beside 45 busy loops on 4 cores it still got them, in 3 of 3 runs. Beside 200 it did not, and 3 of 3 runs were `held`.

**Fix.** The second is now counted in the program's own time (`firmware/grace.py`): what its main threads compute, and the time for which all of them sleep. A wait for a core or a disk costs nothing. The second that it has to write its files at the end is counted likewise, since a busy machine could take that too.
It is at rest only if two looks in a row find the same processes, in the same states and with the same CPU time. Before, two looks could both fall between the deaths in a chain of wrappers.
A main thread that only waits for another, as Java's does, looked at rest too. Its other threads now count, unless one of them is waiting for input.

**Not chosen.**

- A longer wall time only needs a busier machine.
- The exit status after the input is closed is a fact, but a sound program may exit with an error there.
- One more question would show a death for certain. But the program would be judged on a round that the run does not have, and would log it.

**Test.** `test_a_program_that_is_starved_of_its_core_still_shows_that_it_dies` forces the load, and failed before the fix. The first test is unchanged.
