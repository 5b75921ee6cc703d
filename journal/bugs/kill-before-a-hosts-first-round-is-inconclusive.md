# A controller that was killed by hand before its host's first round made the run inconclusive

A model that tested the hosts found it at a rejoin. The fault ended at the host's next first round, which was that of the very start that saw the kill. It now lasts until a later start.

The test is `test_a_node_that_is_killed_before_its_hosts_first_round_stays_down`.
