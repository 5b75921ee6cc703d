# `explain` said that a store was altered, in the moment in which a virtual run ended

A model that tested the fixes to `explain` called it in a loop, and got status 1 in 5 of 15 runs.

It found no `keys.json` yet, and then read stores that had just been moved in. Without keys no signature is good.

An unfinished run's stores are now blamed only if its keys could be read. The test is `test_stores_that_arrive_before_their_keys_are_not_called_altered`.
