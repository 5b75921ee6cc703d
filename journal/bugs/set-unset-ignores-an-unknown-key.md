# `--set KEY=unset` with a misspelled key did nothing

Found by a model that tested the command line. The unchanged scenario ran, with status 0.

**Cause.** The key was gone before the schema could see it.

**Fix.** A key that is to be removed and is not there must be one that its table could have. Tables with free keys, such as
`options`, cannot be checked.

**Test.** `test_a_misspelled_key_cannot_be_removed` in `tests/scenario/test_overrides.py`.
