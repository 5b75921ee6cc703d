# A host that loses its address for a moment ends the whole run

A model that tested the core removed the address of one of three hosts for 0.6 s. All three stopped, with status 3 and "cannot send to" that address, in 3 of 3 runs. 0.4.0 does the same. A cut that lasts as long only costs time.

**Cause.** Neighbors on one host talk through its outer address. `Observer.unsent` takes a failure to send there for a failure of the simulator, because no heartbeat measures that way, and the judge would blame the controllers for what they missed.

**Weighed, and not built.** Sending over loopback within a host needs a second socket for each process. Ending only that host's part needs a kind of failure that spoils no verdict. I made no attempt.

**Test.** `test_a_host_that_loses_its_address_does_not_end_the_others_run` makes every send of one host fail, and is expected to fail.

**Mended since.** [Loss within a host is measured](../loss-within-a-host.md), so a failed send there is a `silence` like any other. On one machine it still ends the run, since loopback has no address to lose. The test passes, and now asks for status 0 on all hosts.
