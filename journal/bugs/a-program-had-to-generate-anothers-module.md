# A program had to generate another program's module

Found by a model that tested 933b71a2. One program wrote its own module at each start, and another node ran an unrelated one. With no edit, the run ended with status 3. 0.5.0 ran it.

**Cause.** A module that changes during a start passes for generated, and must then change at each start, so that a save by the user is caught. That was asked of every program.

**Fix.** It is asked only of a program that may import the module, or that runs from the copy.

**Test.** `test_a_program_need_not_generate_another_programs_module`.

**Open.** A program that writes its module only if that is stale, as `make` does, still ends the run at its second start. That looks the same as a save just after the first start has imported the module, which mixes two versions. The time of access would tell them apart only if no editor and no other start read the file, so I kept the refusal. The module is up to date afterwards, so the same command then runs. `test_a_script_may_generate_its_module_only_if_that_is_stale` is expected to fail.
