# One run got `held` and `broken`, as a replaced host voted twice

A model that tested 0.4.0 shut host 1 down, cut host 0 off, and brought host 1 back on an empty disk. Host 0 counted it as having left, and it then stood in for host 0 as well. Only its lost `part.json` had said that its vote was given away.

Now a host that rejoins backs no stand-in until it has reached host 0, if its disk is empty, or if its log shows that an earlier start ended in good order. An old disk gets that log back from its backups.
Not counting hosts that have left was no way out: host 0 needs no vote once it has the end of every log.

The cost is that with three hosts, a dead host 0 and a host that was replaced after that, nobody stands in, and `gather --hosts` gives the verdict.
An old disk can still vote twice if only host 0 has the end of its log.

The test is `test_a_host_that_has_left_lets_none_stand_in_whichever_disk_it_has`.
