# The judge missed an uncaught lie by a liar that was `hijacked` already

A model that reviewed the controller found it. A node was reinstated and hijacked again while a neighbor's slow disk still held the old isolation.
The neighbor later lifted that, and the new lie stayed uncaught, with `caught` held.

An old mark met the duty for good if it lasted for the 20 rounds.

An old mark now only stops the clock. The duty stays open until a new mark is given, or the neighbor restarts or is reinstated.
The test is `test_an_earlier_isolation_counts_only_while_it_lasts` in `tests/judge/test_spoiled_caught.py`.
