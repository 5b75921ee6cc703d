# An injected reinstatement came 150 rounds late, and the controllers got the blame

A model that tested live runs found it. Each reinstatement signed all of the island's earlier ones again, once for each node. The lateness was never recorded.

Only the new order is signed now, twice for each subject. The tests are `test_late_orders_are_recorded_when_they_were_obeyed` and `test_an_order_signs_only_its_own_reinstatement`.
