# A replacement with a small disk was admitted, and ended the run on every host

A model that tested 0.4.0 replaced a host by one with room for the rest of its own log. That is all that the check asked for. But the host is at once sent its earlier log and its neighbor's, and a full disk fails the run.

A host that rejoins now needs the room that it needed at the start, less the logs that it still has. In an open-ended run, the rounds so far count too. Small sizes are told in KiB; they used to read "0 MiB".

The cost is that some disks are refused which had just enough, since the estimate is generous.

The test is `test_a_host_that_rejoins_needs_room_for_the_logs_that_it_lacks`.
