# `gather` cut a judged run back to a `stop` that had failed, and deleted its log

A model that tested the fixes to `gather` found it. A host was cut off, and a `stop` on it failed. The others ran all 800 rounds, with a broken promise.
Adding that host's log left 250 rounds and status 0, and removed `records/`.

The fix for [a stopped run that went on](stopped-run-goes-on-when-a-host-returns.md) caused it: the earliest stop in any log ended the run.
The guard against shrinking compared rows only if `run.json` listed no segments, as more segments were taken to mean more rows.

Now every draft is compared with the folder's tables, row counts and isolations alike. A stop ends the run only if host 0 obeyed it, or more hosts did than went on,
and never before a round that the folder holds. Logs with rows after a stop are kept. A stop that did not end the run no longer excuses a later kill.

The tests are `test_a_stop_that_reached_no_other_host_ends_only_its_own` and those beside it, in `tests/runfolder/test_gather_stops.py`.
The cost: a folder that was gathered past a stop differs from a new one made of the same logs. Keeping its rows matters more.
