# A `stop` that most hosts obeyed cut off events that host 0 had confirmed behind a partition

The model that mended [a late stop](late-stop-erases-confirmed-events.md) saw it by reading. Host 0 is cut off, and the others obey a `stop`. Host 0 runs on, and confirms an `inject`.
`gather` then ended the run at the stop, without the event or whatever it broke. No release had this.

Counting hosts decided which of two confirmed orders stood. The missing rule was that no order takes back an event that has been confirmed.
Now a stop does not end the run if an injected event began at or after it; its hosts count as having left.
And where a stop and an event cross on their way, `Orders.merged` moves the stop to just after the event's start, as one host always did for its own orders.

The tests are `test_a_stop_of_most_hosts_cuts_off_no_event_that_host_0_confirmed` and `test_a_stop_that_crosses_an_event_on_its_way_lets_that_begin`.
The cost: such a run is longer than `stop` said, and the hosts that obeyed leave `judged`. An event that no host lived to begin is still left out.
