# An attack that nobody noticed was reported as isolated, if the node was hijacked again later

A model that tested the verdict ran `stealth`, reinstated the node, and hijacked it with `constant`. The verdict said that `stealth` was isolated within 701 rounds.

The wait for a mark ran from the first lie to the end of the run.

It now ends at the node's reinstatement, or at the first lie of its next hijack. My first version cut it off there even while a neighbor's
slow disk still had the isolation to write, which made a caught liar `uncaught`. So a neighbor always has its full time on a sound disk first.
The test is `test_an_isolation_is_not_credited_to_an_earlier_hijack` in `tests/judge/test_duties.py`. The outside checker had the same mistake.
