# A later order made a false isolation break `durable`

A model that tested the core found it with the policy `threshold`. A node had been hijacked and reinstated, was then isolated falsely, and reinstated again 200 rounds later. The verdict said that its neighbors had disobeyed an order, 150 rounds before there was one.

The judge asked only whether an order fell anywhere in the isolation, and then counted all of it. Now it counts from that order.

The test is `test_a_false_isolation_is_due_to_end_only_from_the_next_order`. It costs nothing, and `stale` is broken as before.
