# While most converters were at a limit, an honest island swung by 4% for good

A model that tested the controller found it: three PV converters with no sun, one battery, and `lag_ms = 30`.

A limited node's share is `(setpoint − voltage) / droop`, and such nodes held the median. The scheme works if they move their setpoints just as the free converters move the voltage.
But their share answers at once, and the voltage with the converters' lag. The difference fed the late median back into itself with a gain above 1.

A limited node now moves at the pace at which a free converter's reference does, and with the droop for its gain, since no line is in its loop.
Leaving limited nodes out of the median would be simpler, but liars could then be most of the voters.

The test is `test_most_converters_at_a_limit`. With noisy voltmeters at a small droop, the share estimates of such an island can still part by a little over 0.005.
