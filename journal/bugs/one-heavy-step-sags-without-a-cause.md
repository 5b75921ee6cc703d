# One step to nearly full load kept an island in a sag for 50 rounds

A model that tested the earlier mends found it, with no fault: fixed power, stepped from 0.25 to 0.94 of the ratings. The sag put every converter over its limit, and `safe` broke without a cause.

The filter lets a converter give more once its share estimate says that all are as loaded. The board said so after two rounds, but the estimate closes only a seventh of its gap in each. So all shed for 25 rounds, down to 0.92.
What both the aim and the node's own share show beyond the filter's limit is now in the estimate at once. Only the estimate's input changed, so stored proofs are redone as before.

Of 43 such islands, 20 failed and none does. The median run is outside the limits for 12 rounds, where it was 48.

The test is `test_one_step_of_fixed_power_to_nearly_full_load`.
