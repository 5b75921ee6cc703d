# Behind a slow converter, a broken sensor was trusted for 100 rounds after each restart or pause

A model that tested the controller found it, at `lag_ms = 200`. After a gap in its samples a node knows nothing of its converter's reference, and those bounds shrank only by the lag.

A sound sample now narrows them too: if the sensors are healthy, the reference lies where they put it. A bias then shows as a miss that does not decay, within about one time constant instead of five.
The test is `test_a_slow_converter_hides_no_broken_ammeter_after_a_gap`. By that reckoning, a lag of over 50 rounds is still too slow.

**Open** for longer lags. Runs with a lag of 60 rounds passed, and all 24 with 100 failed. I tried keeping the bounds across a pause. That mended 10 of the 24, and cannot help after a restart.
It is not in, since it assumes that nothing else moved the setpoint during the gap, and a healthy node would be `faulty` where something did.
The expected failure is `test_an_ammeter_that_breaks_in_a_pause_is_marked_in_time_behind_a_lag_of_100_rounds`.
