# `gather --hosts --island` emptied other islands' tables if the manifest was lost

A tester, a model, lost the manifest of a run in which a host had failed, and asked for one island. The other islands' long tables were emptied, with status 0. A plain `gather --hosts` made them again.

**Cause.** A folder without a manifest gets a new verdict from the hosts, and then its tables anew. The islands that it had were added to those asked for only if some island was absent.

**Fix.** They are added whenever the folder had been gathered.

**Test.** `test_nor_do_the_hosts_take_tables_from_a_folder_without_its_manifest`.
