# A PART with some of the logs kept `gather` from restoring a store

A model that tested the operator's tools found it. A finished folder had lost a store. A backup gave it back, but not if a host's folder was named too, and the host's folder alone did not either.

Stores were restored only when there was no log at all. Now they are whenever the tables stay as they are, from a disk or from a log. Only a store that is lost is put back, and not one that a rejoin has written since.

The tests are `test_a_part_with_some_of_the_logs_gives_a_finished_folder_its_store_back` and `test_a_backup_takes_back_no_later_store_where_the_tables_stay`. It costs nothing.
