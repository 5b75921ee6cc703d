# `spoof` with a voltage of 1,000 ended the run with a traceback

A model that tested the attacks found it, and the same for `garbage` on a node whose `offset` had passed 1,000. Both decode a packet of their own making, whose values were beyond what a packet holds.

The moved setpoint, and the estimates that `garbage` starts from, are now bounded first. The test is `test_a_lie_beyond_what_a_packet_holds_is_still_told`.
