# A late `pause` or `crash` replayed the steps that its node had taken meanwhile

The model that mended late orders found it by reading. The fork server took every step from the order's round on again. It paused a process that was dead, which ended the run, or crashed a node twice.

The fork server now works out the steps itself, and moves a late event behind the last one that it has taken. It logs that.
The test is `test_a_late_pause_does_not_undo_a_crash_that_came_meanwhile`.
