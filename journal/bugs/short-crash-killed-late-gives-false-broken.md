# A short crash whose kill came late lasted no round, and gave a false `broken`

A model that tested live runs found it. The judge reset the node's marks but never counted it as stopped, so a deadline ran through the restart. The new process could also run the old one's last round again.

A killed node now stays down for at least a round. Other starts of that fork server can wait up to two rounds behind it. In older folders the judge counts such a crash as one round.
The test is `test_a_node_is_down_for_a_round_however_late_its_kill_came`.
