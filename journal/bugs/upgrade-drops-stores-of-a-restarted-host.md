# `gather --hosts` dropped the stores of a 0.2.0 host that had restarted

A model that tested upgrades found it. 0.2.0 does not note which start last ran on a disk. Its stores were taken for the first start's, and dropped as written by a host that had been replaced.

That rule now applies only where the start is known, which is in runs that have a mark.

The test is `test_the_stores_of_a_restarted_host_of_an_older_release_are_taken`. It costs nothing.
