# A pause while a node opened its store was called slow code, and a hang

A model that tested the core restarted a node on a slow disk, and stopped it for 0.2 s while it opened its store. The node was named as slow code, and after a second crash the run failed with "it never finished round 321". 0.4.0 has this too. We found that a planned `pause` does the same.

Time does not wait for a restarted node until that has opened its store. But the fork server told time to wait for any process that it saw continue, so the disk's time was charged to the node's code. The node's page now says that its process is still opening the store, and until then only that process can ask to be waited for.

The test is `test_a_pause_does_not_make_time_wait_for_a_store_to_open`.
