# A node that all its neighbors had isolated was counted as `uncaught`

A model that tested the fixes to the judge ran `drive` on a node, and later a plain lie too. It was isolated at once for that, yet `uncaught` was 1, and a gate failed.

The fix that ends a hijack's `fate` at the next hijack caused it. `uncaught` was read off the fates, though it counts nodes that a neighbor never isolated.

Now an isolation for any later hijack counts, up to the node's reinstatement. The fates stay. The test is `test_an_isolation_is_not_credited_to_an_earlier_hijack`.
