# A plant that runs in bursts lets the true shares wander

Open. In strict time, a plant process that gets a core in only one round of ten steps through all that it owes at once. No sample is then over 10 rounds old, so the island is judged.

In a simulation of eight converters at a droop of 0.02, true shares came 0.005 apart with a sample in every round, 0.008 with one in five, 0.019 with one in eight and 0.028 with one in ten. The tolerance is 0.02, so `broken` is the true verdict.

**Cause.** Not traced. Probably the law acts ten times on one sample's noise.

**Test.** `tests/control/test_control_late_plant.py`, an expected failure.

**Why it stays.** A mend would change the steering law. Where time waits, a plant does not fall behind its controllers.
