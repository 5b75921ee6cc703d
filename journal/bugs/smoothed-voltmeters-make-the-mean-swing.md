# Very noisy voltmeters at a steep droop made the mean voltage swing

A model that tested [the new gains](../law-on-any-data-sheet.md) found it, at a droop of 0.15 and a `voltage_noise` of 0.004, with no event. The mean swung 0.012 off.

The running mean of the voltage lagged by 30 rounds inside the voltage loop. It now takes the node's own moves at once. [A lower gain lost](../lag-out-of-the-loops.md).

The test is the kept case of this name.
