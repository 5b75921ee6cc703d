# A host that wakes from a suspend dates an isolation before the lie

A model that tested the core held one host's monotonic clock back by 4 s, as a suspend does, with `--spread` and `--slowdown`. A `forge` began on the other host meanwhile, in round 330. The woken controllers isolated the liar "in round 261", and the verdict was `broken`, with false isolations. 0.4.0 does the same. The run holds if time waits.

**Cause,** as that model traced it. Only the monitor moves the clock forward, on a heartbeat. A controller that runs before it reads messages of the present in a round of the past.

**Weighed, and not built.**

| mend | why not |
|---|---|
| Use `CLOCK_BOOTTIME`, which counts a suspend. | Every deadline and sleep of a live run goes by the monotonic clock, and no machine here could be suspended to try the change. |
| A controller moves the clock by a message's round. | A liar would then set the time. |
| The judge dates such a mark at the end of the freeze. | It would also excuse a false isolation just before a freeze. |

It is a race, and has no test yet.

**Mended since.** Each datagram now has the engine's own stamp of its round, which no liar can set. One from over 5 rounds ahead is dropped, and sets no clock. The next heartbeat does that, as before. The test is `test_a_host_whose_clock_has_slept_reads_nothing_from_the_future`, which uses no real clock.
