# `gather --hosts` recorded a restart that never happened

A model that tested the operator's tools found it. A dead host that offered its disk went from `lost` to `restart`, and left `hosts_lost`. The same disk as a PART did not do that.

Its stores travel in a segment that passed for a start of the host. That segment now says that they were only offered.
A first mend passed over every such segment. An older test showed that a host which rejoins after the end has restarted indeed.

The test is `test_a_dead_host_that_offers_its_disk_has_not_restarted`. It costs nothing.
