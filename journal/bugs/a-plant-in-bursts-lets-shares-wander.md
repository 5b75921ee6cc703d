# A plant that runs in bursts lets the true shares wander

In strict time, a plant process that gets a core in only one round of ten steps through all that it owes at once. No sample is then over 10 rounds old, so the island is judged.

In a simulation of eight converters at a droop of 0.02, true shares came 0.005 apart with a sample in every round, 0.008 with one in five, 0.019 with one in eight and 0.028 with one in ten. The tolerance is 0.02, so `broken` is the true verdict.

**Cause.** The guess was that the lift acts ten times on one sample's noise. Without that, 0.028 only became 0.0215. Half the share's gain gave 0.064, and 1.5 times gave 0.016: with 20 moves in 200 rounds, the shares had not yet met.

**Fix.** The share's error counts for a twentieth more for each sample that was missed. Counting every round without a move failed `test_peak_detectors_make_no_mark_late_if_the_fault_is_greater_than_the_ripple`, so only missed samples count.

**Test.** `tests/control/test_control_late_plant.py`.
