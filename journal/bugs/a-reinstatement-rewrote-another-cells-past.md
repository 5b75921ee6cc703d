# A reinstatement in a lagging cell rewrote another cell's past

A model that tested 0.4.0 had one hijack name a node in each of two cells, and reinstated the node of the cell that was 1,000 rounds behind. The verdict got a made-up fault in the other cell, and a sound gate failed.

A reinstatement ends a hijack, which then begins anew for its other nodes. But its round was chosen by its own cell alone, and the other cell had long passed that round. The cells of each hijack that it ends now count too.
Splitting such a hijack by island would spare the wait, but would number the events of stored logs differently.

The cost is that such a reinstatement comes as late as any event for both cells does.

The test is `test_a_reinstatement_goes_by_every_cell_of_a_hijack_that_it_ends`.
