# A pause that began under a late crash kept its planned round

A model that tested live runs found it. An event that begins while another holds the node has no signal of its own, so nothing corrected it. The node still ran, and its neighbors were blamed for trusting it.

Each edge of an event now waits for the last signal before it, its own or not. The test is `test_a_pause_that_begins_under_a_late_crash_is_as_late`.
