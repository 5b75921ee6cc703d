# `gather` found no run whose only part had been set aside

A model that tested the operator's tools found it. Host 0's folder was lost, and host 1's had become `earlier-…`. `gather` said that there were no records.

An `earlier-…` folder counted only if another folder named its run. Now it names the run itself if nothing else does. Those of several runs are refused by name. The folder of a later run that never began still takes none, or it would get the old verdict.

The test is `test_a_part_that_was_set_aside_is_found_though_no_other_folder_names_its_run`. It costs nothing.
