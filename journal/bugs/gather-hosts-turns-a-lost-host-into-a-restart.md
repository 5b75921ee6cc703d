# `gather --hosts` recorded a restart that never happened

A model that tested the operator's tools found it. A dead host that offered its disk went from `lost` to `restart`, and left `hosts_lost`. The same disk as a PART did not do that.

Its stores travel in a segment that passed for a start of the host. The faults and `lost` now go only by starts that could run a round.

The test is `test_a_dead_host_that_offers_its_disk_has_not_restarted`. It costs nothing.
