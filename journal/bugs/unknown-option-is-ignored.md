# A built-in policy ignored an option that it did not have

Found by a model that tested the reading of tables. A sweep over `gain` compared a policy with itself.

**Cause.** Only a near miss of any baseline's option was refused, so that one file could serve a plug-in too.

**Fix.** `scenario/policies.py` lists each policy's options, and any other is refused. When `--policy` replaces the file's, the
options that the newcomer lacks are dropped with a note.

**Test.** `test_a_built_in_policy_refuses_an_option_that_it_lacks` in `tests/scenario/test_overrides.py`.

**Cost.** A file that names a baseline cannot also hold a plug-in's options. The fix
[went too far at first](stored-scenario-with-spare-options-is-refused.md).
