# The HELICS example held without its loads

A model that tested the example saw runs hold after the partner had died, and with kilowatts read as watts.

**Cause.** HELICS grants any time once a partner has left, and converts the units of no vector.

**Fix.** The example converts the unit or fails, needs a publisher, and asks the broker in each round whether that is still there. A partner that subscribes to nothing can finish early, and now fails the run too. I tried to hold it back with a time barrier, but a barrier that was set early enough stopped both federates.

**Test.** tests/plant/test_plant_federation.py.
