# A blocked port of a plant advised a larger `--slowdown`

A model that tested several hosts blocked the port on which a plant takes setpoints. The run was rightly inconclusive, and advised an option that brings no datagram through a firewall.

**Cause.** The judge sees setpoints that come late or never, and had one sentence for both, from when all time was strict.

**Mend.** Where time waits, no way can be too slow, so the verdict says that it loses datagrams. In strict time it names both causes.

**Test.** `test_no_slowdown_is_advised_for_a_plant_that_no_setpoint_reaches`.
