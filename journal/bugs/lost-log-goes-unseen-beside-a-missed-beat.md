# One missed heartbeat elsewhere hid 16 s of a lost log

A model that tested the operator's tools found it. Host 2 had once missed host 1's beats, and then left. Host 0 heard host 1 to the end, but never got its log. The status was 0.

Who listens for a host was guessed from who had ever missed it. It is now worked out from the placement, by the function that tells the hosts themselves.

The tests are `test_a_host_that_never_missed_a_beat_is_a_witness_though_another_did` and `test_a_host_that_does_not_listen_for_another_is_no_witness`. It costs nothing.
