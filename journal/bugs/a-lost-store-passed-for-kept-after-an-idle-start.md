# A lost store passed for a kept one, if its node had written nothing in the start before

A model that tested several hosts restarted one while a node of it was down. It then deleted that node's store, and restarted the host again. The restart said `disk=keep`, so `durable` was `broken`. A start of under a second does the same for all of its nodes. 0.4.0 has it too.

**Cause.** The gathering compared the store only with the writes of the last start, which had none.

**Fix.** It then compares it with what that start found on its disk, which the log already has. The later of the two dates would not do, since a `crash` event can put an older store in its place.

**Test.** `test_or_what_that_life_found_if_it_wrote_nothing`.
