# A liar could cost its neighbor six signature checks in every round, for good

A model that reviewed the controller saw it in the code. A record with a bad signature was dropped, and nothing was held against the neighbor that handed it over.

An honest node passes on only what it has checked, and a signature covers only a record's first piece, so mixed pieces cannot fail it either. After one bad signature a node now takes no more records over that link,
until an order gives one end a new key. It accuses nobody, so no proof changes.

The test is `test_a_neighbors_bad_signatures_cost_one_check_until_it_has_a_new_key`. An order inside a datagram that fails its seal still costs one check a round, as anybody may have sent it.
I did not time the sorting of many slanders, or a flood of malformed datagrams.
