# A sweep labelled runs with a value that a varied table had wiped

Found by a model that tested the connectors. With `--vary network.loss=0,0.5` before `--vary 'network={...},{...}'`, rows said a loss of 0.5 and had run with none. A `--set` of such a key was dropped too. 0.4.0 does the same.

**Cause.** Keys are set in the order given, and a table replaces all that is in it.

**Fix.** A sweep sets its varied keys from the outermost in. A fixed key inside a varied table is refused, as the very same key always was: either of the two might be meant to count.

**Wrong guess.** I first meant to reorder all overrides. That would change what `--set` means after a renaming, and let a fixed key beat a varied one.

I then let a fixed `unset` through, as it does count, and undid that: it removed the key from a varied table that had it, and so mislabelled the row.

**Open in part.** The mend goes by how keys are spelled. Its tester found that `event.1` still wipes `event.share` and `event[1].share`, and that a table which is `unset` wipes a key in either order. Only `overrides.apply` knows what a key reaches.

**Tests.** `tests/tools/sweep/test_sweep_answers.py`: `test_a_varied_table_wipes_no_key_that_is_varied_in_it` and the one after it.
