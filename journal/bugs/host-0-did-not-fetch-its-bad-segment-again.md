# One bad bit in host 0's log left the run inconclusive, though a guest had the copy

A model that tested the operator's tools found it. A later `gather` with the guest's part gave 0.

Host 0 still listed the segment that had gone bad on its disk, so it did not ask for it. Before it collects, it now reads its log back, and fetches what is damaged like anything else that it lacks.

The test is `test_a_collector_fetches_again_what_has_rotted_on_its_own_disk`, and the tester's script passes. It costs one more reading of host 0's log at the run's end.
