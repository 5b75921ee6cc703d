# Some of a plug-in's modules and data were not compared

A model that tested the connectors edited a module that its policy loads with `importlib`, and a file that an option names as a key. Hosts with different versions gave one verdict, and a resumed sweep mixed them. Release 0.4.0 has it too.

**Cause.** Modules were found only by import statements, and data only by an option's values.

**Fix.** The trial load adds the local modules among the file's globals. A key counts as a word if it has a dot or a slash. The tests are `test_the_mark_has_a_module_that_no_import_statement_names` and the next.
All of `sys.modules` would find more, but libraries put generated modules there, which differ between hosts. So does one that the plug-in itself generates, as another model found. A module that was written during the load is left out.

**A folder that an option names** was not compared either. It is just as often for output, or is the working folder, so its digest would refuse sound runs. Hosts now compare [what their plug-ins have read](../data-is-what-is-read.md) from it.
The tests are `test_a_host_that_reads_other_data_from_a_named_folder_cannot_rejoin` and the next. They replace an xfail that asked for the folder in the run's mark, and ask instead for the refusal that the mark is for.

**Open** for a file in it that native code opens, or that is first opened in a later round. The xfail is `test_nor_is_there_a_verdict_if_they_read_it_only_later`.
