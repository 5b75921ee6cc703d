# Real packet loss between hosts gave a false `broken` for `caught`

A model that tested the hosts found it, with 10% loss and lies of one round. `delivered` in `lies.parquet` is the sender's word that the simulated network let a lie pass. The judge took it for proof of arrival.

Loss of up to 20% is no measured fault, but the heartbeats show it. `run.json` now lists the 100 rounds either side of each lost one. The judge then takes those links for ones with 20% loss, whose `delivered` proves nothing. A lie is due there once 13 were sent.
At first one lost heartbeat counted for the whole run. A model that tested the fix hid a missed liar with a hiccup 240 rounds later.

The tests are `test_a_real_network_that_loses_heartbeats_may_have_lost_a_few_lies` and `test_heartbeats_that_are_too_few_for_a_fault_still_show_a_lossy_way`.
The cost: a briefer lie across such a way is not tested. A way that loses a lie and none of those 200 heartbeats still gives the false verdict: by arithmetic, for at most 0.2% of lies of one round, at a loss of 0.5%. Only a record at the receiver could tell, and its engine does not know a lie from the truth.
