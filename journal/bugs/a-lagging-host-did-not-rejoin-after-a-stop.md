# A lagging host did not rejoin after a `stop`, so a confirmed event never happened

A model that tested 0.4.0 injected an event for a cell that was 1,800 rounds behind, gave `stop`, and restarted that cell's host. It ran no more rounds, and the run was inconclusive.

Once there was a stop, a host that came back held the wall clock's round against its end, without its cell's lag. It now rejoins if its cell has yet to reach an injected event. There is no cost.

The test is `test_a_lagging_host_that_restarts_after_a_stop_runs_until_its_event_has_begun`.
