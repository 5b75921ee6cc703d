# A crash or a pause could take the round before it

Where time waited, a node that was to pause in round 50 once lacked its row of round 49, on a loaded machine.

**Cause.** The signal went out a quarter of a round before its round, even if the controller was still waiting for a core.

**Fix.** The signal waits for that last round, for as long as time does.

The test is `test_nor_is_it_stopped_before_it_has_ended_the_round_before`.
