# After a `gather` and a rejoin of host 0, `explain` said that the evidence did not stand

A model that tested the fixes to `gather` killed host 0, gathered its folder and rejoined. Until the run ended, every store was named as damaged, with status 1.

The controllers were writing stores that the manifest still vouched for.

Now a start of host 0 that the tables were not made of shows that the manifest is outdated. Commands then call the run unfinished, also after a second kill.
Removing the manifest at the rejoin would have been simpler, but would leave the tables unsealed for good if the logs were then damaged.
The test is `test_stores_are_not_called_altered_once_host_0_has_rejoined`.
