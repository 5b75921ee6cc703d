# `--set KEY=unset` with a misspelled key did nothing

Found by a model that tested the command line. The unchanged scenario ran, with status 0.

**Cause.** The key was gone before the schema could see it.

**Fix.** A key that is to be removed and is not there must be one that its table could have. That at first left out `options`, whose keys
are free. An option that no built-in policy has is now refused for those. Any other that the file lacks gets a note, as a sweep may remove it on purpose.

**Test.** `test_a_misspelled_key_cannot_be_removed` and `test_a_misspelled_option_is_not_removed_in_silence` in `tests/scenario/test_overrides.py`.
