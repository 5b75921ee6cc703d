# The runs of a sweep drew the same numbers from NumPy

A model that tested the connectors wrote an attack that calls `np.random.uniform()`. All 12 seeds of its sweep got one number, so the means and intervals were those of one attack. Release 0.4.0 has it too.

**Cause.** Each run is a fork, and a fork copies NumPy's global generator, and any that the file has made.

**Fix.** Our forks seed NumPy's anew, unless the user's code has seeded it. Each run loads a file for itself if that has a generator among its globals. So a run of a sweep draws as a single run does.

**Test.** `test_nor_does_any_other_generator_that_has_no_seed` and the next.

A generator that lies deeper, as in another module, is still copied. So is a file's own generator to each live controller.

A model that tested the first mend found that it threw away a state given by `set_state`, and that it reloaded files whose generator has a seed, which emptied their logs. NumPy's generator is now seeded anew only if it is untouched, so not after a draw at the top level. A file is reloaded only if two trial loads draw differently, and never for this reason if it has a log in mode `"w"`.
