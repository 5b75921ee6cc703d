# A `gather` in a guest's own `host-K` barred that host from rejoining

A model that tested the operator's tools found it. The [earlier mend](gather-on-a-guest-bars-its-rejoin.md) covered only the folder above.

A guest refused a folder with anything but logs and stores in it. Now it does so only if the folder has no log of a run.

The test is `test_a_guest_rejoins_after_a_gather_in_its_own_part`. It costs nothing.
