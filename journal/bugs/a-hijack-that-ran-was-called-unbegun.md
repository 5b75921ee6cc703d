# An injected hijack that ran was said never to have begun

A model that tested 0.4.0 from outside found this. The plant's host had died, and the other hosts had carried the hijack out and isolated the liar.

**Cause.** The event's round was compared with the log of the plant's host alone.

**Fix.** It is compared with the longest log of any host that runs a part of the island.

**Test.** `test_it_has_begun_if_a_controller_of_that_island_ran_on_without_its_plant` in `tests/runfolder/test_gather_cells.py`.
