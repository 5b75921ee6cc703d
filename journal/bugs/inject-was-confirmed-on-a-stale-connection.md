# `inject` was confirmed before another host had it, though all answered

A model that tested the operator's tools found it. After 60 s without an order, or a guest's restart, an event was confirmed at once. If host 0 was destroyed in the next 0.1 s, it was gone.

The relay kept its connections, and the other ends had hung up. So the first try failed for every host, which counted as "no other host can be reached". Now a kept connection that fails is made anew at once, and only a new one's failure counts.
The other kept connections only try again, and decide nothing by a failure.

The test is `test_a_host_that_has_hung_up_is_not_taken_for_out_of_reach`, and the tester's script passes. It cost nothing.
