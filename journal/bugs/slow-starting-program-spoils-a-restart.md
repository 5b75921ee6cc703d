# A program that needed 0.3 s to start made every restart of its node inconclusive

A model that mended the connectors found it. It has the cause and the fix of [the restart on a slow disk](restart-on-a-slow-disk-is-inconclusive.md). The test is `test_or_until_its_policy_is_ready`.
