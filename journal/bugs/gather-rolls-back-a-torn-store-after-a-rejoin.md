# After a `gather` and a rejoin, a store with one torn page was replaced by its old copy

A model that tested the mends of `gather` found it. The store had three isolation records that no other copy had, and one flipped bit in a setpoint page.

A sealed store that was damaged counted as lost, and the sealed bytes were put back from the log. Now one that its controller has written since the sealing is a later copy, damaged or not, and is weighed like any other.

The test is `test_a_store_with_a_torn_page_keeps_what_a_rejoin_has_added`. It costs nothing.
