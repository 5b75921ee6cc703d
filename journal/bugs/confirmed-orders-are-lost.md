# A confirmed `inject` or `stop` could be lost

Models that tested the hosts found both. Host 0 was killed just after it had confirmed an event, and rejoined without it. And `stop` was confirmed behind a firewall that rejects, while the other hosts ran on.

`inject` answered from memory. `stop` took a refused connection for a host's word that it takes no part. Now each order is synced to `part.json` before it is confirmed, and waits for another host to have it.
Only a host's own answer excuses it from a `stop`. `inject` goes on after 1 s, or once every host has failed to answer, because the manual lets host 0 take events alone. A disk that hangs is not waited for beyond that time if another host has the order; waiting for it at first made `stop` hang with it, and a guest's `inject` time out.
An event that no other host has [is lost](a-lone-host-0-loses-its-event-with-its-disk.md) if that disk is destroyed before any host answers.

The tests are `test_a_confirmed_event_outlasts_host_0` and `test_a_stop_that_no_host_has_heard_is_not_confirmed_and_still_ends_the_run`.
It costs each order two syncs and a round trip. `stop` now also fails, after 3 s, on the last host whose command still runs. It ends that host all the same.
