# A feed showed a crash that never ran

Two checks had seen it once each, and a model that tested 0.5.0 found the trigger: the node had been killed from outside before.

A feed tells planned faults from the scenario, while the fork server drops all steps of a node that was killed.

The feed now leaves out such a node's crashes and pauses, and tells one that is still in force when its island restarts.

The test is `test_a_node_that_was_killed_has_no_crash_until_its_island_restarts`.
