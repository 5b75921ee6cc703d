# `inject` confirmed an event whose rounds were over

A model that tested 0.4.0 made a sync take 1.5 s. `inject` confirmed a hijack from round 269 to 319 when the run was past 365, and it never happened.

The rounds are fixed before the sync, the workers get the event after it, and the answer looked only at the sync. On several hosts it did not even wait for the host that was to obey, which needs a sync of its own.

Each host already logged the round from which its workers had an event. `inject` now asks each host that is to carry it out for that round, and confirms only if it is the event's own. Otherwise it exits with 2, and says when the event begins, or that it will not happen. It names the hosts that do not answer.
The first try asked every host of its cells, and so refused a hijack that only a neighbor's host lacked. Moving a late event to new rounds was rejected: another host may have obeyed it by then.

The cost is a further question to those hosts, and the wait for their syncs.

The tests are the last two in `test_live_dispatcher.py`.
