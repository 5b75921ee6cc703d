# After `gather --hosts`, a host said that it had rejoined, and ran no round

A model that tested the hosts found it. `gather --hosts` adds a dead host's stores to its log under the incarnation 2^31. The rejoining host took that for a round, and waited for round 2^31 + 1.

Such a segment is now no start of the host: rejoining, the backup and the live feed pass over it, and `gather` takes only its stores. Its key also names the start that it closes,
so that two disks never log different stores under one key. To write it only once the run is over would have been simpler, but a host that is cut off cannot know that.

The test is `test_a_host_rejoins_after_a_gather[the hosts-1]`. It costs nothing.
