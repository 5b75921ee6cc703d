# A drifting ammeter stayed `trusted` at a small droop

The outside check found it. At a droop of 0.01, a current that is 0.15 off misses the droop line by 0.0015, and a creep had to reach 0.002 to stand out from the mean's noise.

Where the data sheet gives such figures, a second mean of 30 samples now runs beside that of 16. The test is the outside case `creep-at-a-small-droop`.
This only moves the limit, to a droop of about 0.01 at the default noise. A longer mean would flag a repair too late for the 200 rounds in which a node must be trusted again.
A fault that the voltmeter's own error hides is still forgotten at a restart.
