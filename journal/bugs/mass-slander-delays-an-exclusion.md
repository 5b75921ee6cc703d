# Mass slander delayed leaving out a true liar

A model that reviewed the controller found it: 30 liars fill the links with records that look true, and a true record waited its turn among them.

A link now sends first the records of its own two ends, and then those against a node that over `f` have isolated. Records that such a node has signed go last.
Slander that stays under `f` thus yields to a true exclusion. On 5 seeds each at `f` = 3 and 4, the island took 0.96 to 1.5 of the time allowed, and now 0.26 to 0.5.
The test is `test_plain_slander_by_30_liars_at_once_holds_up_no_true_isolation`. A gang that gives up some members to be excluded still competes with true records. I did not build that attack.
