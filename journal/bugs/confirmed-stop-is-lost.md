# A confirmed `stop` was lost if its host was cut off for a few seconds

A model that tested the hosts found it. `stop` on host 1, in a partition of 3 s, said when the run would end. The other hosts ran on for ever.

Only the host that gave an order repeated it, and only until its own last round, 50 rounds later. Now every host offers its orders to its peers until they answer, for as long as
its command lasts, and each answer carries the peer's orders back (`engine/cluster/relay.py`). `stop` is confirmed only once another host has it, or every other host has said that it takes no part.

A host that is cut off until all the others have exited cannot be reached by any rule: it sees just what it would see had they died, and must then run on.
To demand every host's answer would make `stop` fail after any host is destroyed, so one answer is enough.

The tests are `test_a_stop_that_no_host_has_heard_is_not_confirmed_and_still_ends_the_run` and `test_a_stop_is_passed_on_when_the_host_that_gave_it_has_died`.
It costs a connection to each peer once there is an order. `stop` fails after 3 s where no other host answers, as with one of two machines switched off.
