# A crash event that ended just as its host rejoined broke `durable` and `caught`

A model that tested the hosts saw it once among random faults, and took the wipe of the plant's host for the cause. A run in which many crashes end near a rejoin showed it in 6 of 9 seeds, with or without a wipe.

A host that rejoins starts its controllers in turn, over some rounds, and the measured restart lasted until each one's turn. A node whose crash event ended before its turn started at once.
The judge then saw two restarts: the node had reloaded its isolations before the second, and on a wiped disk the first passed for one on an intact disk.

A measured restart now ends no later than the node's first row. The test is `test_a_restart_ends_no_later_than_the_nodes_first_row`. It costs nothing.
