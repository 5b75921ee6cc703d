# The verdict said "Liars: 2, of which 1 not isolated" where nobody was isolated

A model that tested the verdict hijacked one node twice with `stealth`.

The first number counted hijacks, and the second nodes.

Both now count nodes, as `uncaught` and each island's `liars` do. Liars that no neighbor could reach are given too, since they also read as isolated.
The test is `test_liars_and_those_not_isolated_are_counted_alike` in `tests/judge/test_whole_verdicts.py`.
