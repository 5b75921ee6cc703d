# Slander kept a wiped node from getting its isolation back in time

Found by a model that attacked the controller. It took 137 rounds, where `durable` allows 100.

**Cause.** The keeper still believed that the node held its record, until it saw that page of the node's list. Slander had made the list over a hundred pages long.

**Fix.** A node forgets what a neighbor holds when that neighbor starts again, as it already did for readings. The neighbor's own records go first, and those of third nodes need not wait for their page either.

**Cost.** While their digests differ, a restarted node may be sent records that it still has.

**Test.** `test_so_does_one_that_took_the_slander_before_it_met_its_keeper_again` in `tests/control/test_control_slander.py`.
