# A `stop` in the round of an `inject` dropped the confirmed event

The model that mended injected events found it by reading. Both orders got the same round, and the run ended before it.

A stop now comes after the start of every confirmed event. The test is `test_a_stop_comes_after_every_confirmed_event`.
