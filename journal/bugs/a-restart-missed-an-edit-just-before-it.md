# A restart missed an edit just before it

A model that tested the watch on open data edited a policy's weights a second before a restart. The node read the new ones, and the status was 0.

**Cause.** A restart's process is forked 1 to 2 s ahead, and looked at the data then.

**Fix.** It looks once its policy has been made, and so has read them.

**Test.** The second case of `test_so_does_one_that_shares_its_load_and_the_weights_that_are_open`.
