# An injected `cut` was held against a node that a dying host still talked to

The random faults on many hosts showed it once in 102 runs. A host was cut off, and never got the order. It came back for two rounds and died, and its log ended 12 rounds before that. Its node's messages reached the node that was to be cut off, so `hold` and `stale` were `broken`.

An order counted as obeyed wherever a host's log was missing. Now a `cut`, a `link` or a reinstatement is in force only once a host that lacked it is no longer heard. Until then its links have a `silence`.

The test is `test_a_cut_is_not_in_force_while_a_host_without_the_order_is_heard`. The run that showed it now holds. Those rounds are not judged.
