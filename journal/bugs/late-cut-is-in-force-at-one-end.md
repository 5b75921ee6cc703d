# A late `cut` was recorded from when its named node had it, though its neighbors carry out half of it

The model that mended late orders found it by reading. On a spread island a neighbor's host may get the order later, and send on. The judge would then ask the node to be `degraded`.

The event now counts from when both ends of all of its links had it. Before that the links have a `silence` with the detail `order`.
The test is `test_a_cut_is_in_force_once_both_ends_of_its_links_have_it`.
