# An injected reinstatement was put off to the end of a duty cycle, and `stop` with it

A model that tested 0.4.0 reinstated a liar with `period = 10`. That was confirmed for round 9,002, or ended in a RecursionError.

A reinstatement was moved to 12 rounds after the start of the burst that it fell into. That round lay in the next burst, and so on. It now moves no further than the burst's end. If the bursts of several nodes leave no round within 200, it is refused.

The tests are the two on bursts in `test_injected_events.py`.
