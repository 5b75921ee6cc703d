# `inject` confirmed a cut that a neighbor's host never carried out

A model that tested the core slowed the disk of a host with neighbors of a node, and injected a cut of that node. `inject` confirmed it, and the node was never cut off. A reinstatement came 111 rounds after its confirmed round.

`inject` asked only the hosts of the nodes that an event names. But both ends of a link carry out a cut, and the whole island a reinstatement. The gathering knew that, in code of its own. Both now use `Event.actors_on`.

The test is `test_each_host_that_has_a_hand_in_an_event_is_asked`.

Another tester noted that `inject` takes 7 s beside a hung host, since it asks that for its round and then for the event. We tried leaving out the second question, and undid that: a host that wakes in between would be named as silent, where today the event is refused as late.
