# Some of a plug-in's modules and data were not compared

A model that tested the connectors edited a module that its policy loads with `importlib`, and a file that an option names as a key. Hosts with different versions gave one verdict, and a resumed sweep mixed them. Release 0.4.0 has it too.

**Cause.** Modules were found only by import statements, and data only by an option's values.

**Fix.** A key counts as a word if it has a dot or a slash. Hosts note each module of the user's as it is imported or run, and compare those after the start. The tests are `test_the_mark_has_data_that_is_named_by_a_key` and `test_hosts_compare_modules_that_no_import_statement_names`.

**What failed.** I first had a trial load add the modules among the file's globals to the run's mark. Another model got past that with an import in `__init__`, and with one whose module no global holds. It also found that a part which `ssh` starts makes no trial load, so it was refused for the very same files.
That part now makes one. I had taken those modules out of the mark instead, and a third model showed that native ones that are loaded by path then went unseen. It also ruled that my replacement of their test was weaker, so that is back.
A module that the run itself has written is left out, since generated code differs between hosts.

**A folder that an option names** was not compared either. It is just as often for output, or is the working folder, so its digest would refuse sound runs. Hosts now compare [what their plug-ins have read](../data-is-what-is-read.md) from it.
The tests are `test_a_host_that_reads_other_data_from_a_named_folder_cannot_rejoin` and the next. They replace an xfail that asked for the folder in the run's mark, and ask instead for the refusal that the mark is for.

**Open** for a file in it that native code opens, or that is first opened in a later round. The xfail is `test_nor_is_there_a_verdict_if_they_read_it_only_later`. A rejoin also takes data that is newer than the run for its output, as that test's second case shows.

A later model found that hosts did not compare a file that an option names as `~/gains`. Such a word is now expanded. The test is `test_an_option_may_name_a_file_in_the_home_folder`.
That stays **open** for a link in a named folder that the plug-in resolves before it opens it, which is the xfail after that test.

Also **open** are a module in a zip file, which is no plain file, and one beside a program's script that is a link or has no `.py`. The xfails are `test_the_mark_has_a_module_in_a_zip_file` and the next.
Resolving the link made its case pass. But a mark names each file by its path, so hosts whose links lead to different folders would then lack each other's files, and be refused. I read that, and did not run it. It is not in. For the other two I built nothing.
