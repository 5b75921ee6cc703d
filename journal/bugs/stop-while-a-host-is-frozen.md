# A `stop` while a host was frozen listed the sound hosts as lost

A model that tested the hosts saw it three times of three. The frozen host woke after the stop, ran a few rounds of the present before it heard of it, and the run was taken to last as long as the longest log.

`gather` now cuts every log at the stop. The test is `test_a_host_that_is_frozen_over_a_stop_does_not_lengthen_the_run`. It costs nothing.
