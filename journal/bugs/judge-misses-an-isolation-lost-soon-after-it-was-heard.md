# The judge said nothing if an isolation was lost within 50 rounds of being made

A model that reviewed the controller found an isolation that a neighbor had heard of, and that did not come back after a lost disk. `durable` held.

The promise says "had heard of". The judge asked for 50 connected rounds.

A neighbor has now heard once a run of losses that long has a chance under one in a billion: 3 rounds on a perfect link and 15 at 20% loss, plus delays.
The 50 rounds remain for a neighbor that restarts, as it needs time to store the record. I first meant to look for the record in the neighbor's store,
which would be exact, but a record without its evidence is never stored. The test is
`test_a_neighbor_has_heard_once_a_message_has_surely_got_through` in `tests/judge/test_spoiled_durable.py`.
