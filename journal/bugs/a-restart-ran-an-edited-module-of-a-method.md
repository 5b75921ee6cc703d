# A restart ran an edited module that a method imports

A model that tested the connectors edited a module that its policy imports in `__init__`. A node restarted with the new text, and a gate passed that the first version fails. Release 0.4.0 has it too.

**Cause.** Modules were checked when a restart loaded the plug-in's file, which it does not if it shares a load.

**Fix.** Each process notes the digest of each module of the user's that it imports. A restart compares its own with the first.

**Test.** `test_and_one_that_imports_a_module_in_a_method`.

**The same mistake** let a restarted program import an edited module from beside its script, and a virtual run load an edited plug-in for a later island. Such modules now count as files of the program, and a virtual run keeps its plug-ins' text. The tests are `test_a_later_island_of_a_virtual_run_gets_the_first_version` and the next.

**Open** for a plug-in's module that is first imported after `__init__`. The xfail is that test's case `steer`.
A model that tested these fixes also got edits past `python -m`, a script without `.py`, a module in another folder, and a module of a later island's plug-in. The xfails are the last two tests of `test_plug_in_edits.py`.

**A regression.** A script that rewrites its own module at each start ended the run at a restart. Its modules are now checked once it has started, and one that was written meanwhile is its output.
The tests are `test_but_a_script_may_generate_its_module_at_each_start` and `test_a_module_that_it_generates_hides_no_edit_of_another`.
An edit that is saved during that very start goes unnoticed. A script that rewrites an old module only at its first start still ends the run at a restart.
