# A restart ran an edited module that a method imports

A model that tested the connectors edited a module that its policy imports in `__init__`. A node restarted with the new text, and a gate passed that the first version fails. Release 0.4.0 has it too.

**Cause.** Modules were checked when a restart loaded the plug-in's file, which it does not if it shares a load.

**Fix.** Each process notes the digest of each module of the user's that it imports. A restart compares its own with the first.

**Test.** `test_and_one_that_imports_a_module_in_a_method`.

**Open** for a module that is first imported after `__init__`, and for one that a program's script imports. The xfail is that test's case `steer`.
