# `explain` said "never isolated" of a liar whose neighbors' records were all on a lost host

A model that tested the operator's tools found it. The status was 0, and the stores were called intact, though the folder had none of them.

A missing store was read as an empty one. Now, if no isolation is found, each neighbor that has neither a store nor a log to the end is named, and the status is 3.

The test is `test_explain_does_not_vouch_for_a_node_whose_neighbors_records_are_lost`. An honest node beside a lost host now gives 3 too, until `gather` has that host's folder.
