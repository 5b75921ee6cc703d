# After a `gather` on host 1, it did not stand in for a dead host 0

A model that tested 0.4.0 gathered host 1 before it rejoined, and killed host 0 later. The run got no verdict: host 1 took its own early manifest for host 0's finished folder, and advised `verify` of it.

Now a folder counts as finished only if it has all rounds that this host has logged. The advice goes by the same rule.
The test is `test_a_host_stands_in_unless_the_run_folder_has_all_of_its_rounds`.
