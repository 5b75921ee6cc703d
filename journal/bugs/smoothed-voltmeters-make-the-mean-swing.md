# Very noisy voltmeters at a steep droop make the mean voltage swing

**Open.** A model that tested [the new gains](../law-on-any-data-sheet.md) found it, at a droop of 0.15 and a `voltage_noise` of 0.004, with no event. The mean swings 0.012 off.
The running mean of the voltage lags inside the voltage loop, whose gain does not allow for that. The wide fuzzer stops at a noise of 0.002. There was no attempt yet.

The expected failure is the kept case of this name.
