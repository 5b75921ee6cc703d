# Real packet loss between hosts gave a false `broken` for `caught`

A model that tested the hosts found it, with 10% loss and lies of one round. `delivered` in `lies.parquet` is the sender's word that the simulated network let a lie pass. The judge took it for proof of arrival.

Loss of up to 20% is no measured fault, but the heartbeats show it. `run.json` now lists each way that lost one, and the judge takes its links for ones with 20% loss, whose `delivered` proves nothing. A lie is due there once 13 were sent.

The tests are `test_a_real_network_that_loses_heartbeats_may_have_lost_a_few_lies` and `test_heartbeats_that_are_too_few_for_a_fault_still_show_a_lossy_way`.
The cost: a briefer lie across such a way is not tested. A way that loses a lie and no heartbeat in the whole run still gives the false verdict. Only a record at the receiver could tell, and its engine does not know a lie from the truth.
