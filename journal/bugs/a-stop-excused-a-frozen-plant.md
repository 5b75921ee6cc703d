# A stop excused a frozen plant, and a run was held for events that never ran

Found by a model that tested the fix which lets no stop take back a round. The plant's host was frozen from round 300, over an overload, and woke after another host had been given `stop`. The run had 1,332 rounds and status 0.

**Cause.** An island that is away at the end was excused if its plant's host had left on an order. That host had been away long before the order.

**Fix.** A host counts as `asked_to_stop` only if no host of its cell had got further when the order was due.

**Test.** `test_a_plant_that_was_behind_at_a_stop_leaves_its_events_untested`.
