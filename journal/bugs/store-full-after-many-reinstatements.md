# After about 4,100 reinstatements, a restart on an empty disk ended the run

A model that tested the controller found it: "cannot commit: the store is full", and status 3.

A starting node is given every past order, oldest first. Each was news in its turn and took a page of one commit, and the superseded ones could be retired only after that commit.
A disk that stayed full through as many orders would have ended the same way.

Two rules mend it. An order that waits for the disk gives way to the next for the same node, together with any waiting record that names its key, so the queue is bounded by the island.
And orders that are due together are handed over newest first, so the superseded ones cost no signature check, which would have made a live node miss rounds.
Dropping every void record from the queue was simpler, but would have lost evidence that costs nothing to keep.

The tests are `test_a_node_on_an_empty_disk_stores_only_the_orders_that_still_count` and `test_orders_that_were_superseded_while_the_disk_was_away_are_not_written`.
A store may now lack an order that was superseded before it could be written, so `explain` does not list that node among those that took it.
