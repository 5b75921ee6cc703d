# A gate passed though its crash never lost the disk

A model that tested 0.4.0 with `--spread` killed a node's host while a `crash` with an empty disk was due to end. The node came back with its store, and the gate on `durable` passed.

An event counted as not run in full only if it began or ended while the whole island had no plant.

Now the same holds if one of its own nodes was dead then, unless the event moves the grid, which the plant sees to. The `events` table still lists the planned end.
The test is `test_an_event_that_ends_while_its_host_is_away_is_not_run`.
