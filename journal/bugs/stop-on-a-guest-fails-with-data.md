# With `--data`, `stop DIR` on a guest said that no run was going on

A model that tested the hosts found it. A launcher's socket is named after its folder's inode, and such a guest has no folder at `--out`.

The first answer was a line in the manual and in the message, which is no fix. That guest now also listens under a digest of its `--out`'s full path. `inject` and the page go the same way.

The test is `test_a_guest_with_data_takes_orders_for_its_out`.
