# A converter that was just at its limit dipped off it with the voltmeter's noise

A model that tested [the mend of the asked share](converters-at-a-limit-swing-the-median.md) found it, with no event: at a droop of 0.01 or twice the usual noise, with a limit a little under the others' share. The release held.

Since that mend the setpoint of a converter at a limit follows its voltage more quickly, and has about twice the noise. Where that exceeded the way to the limit, the true share dipped.
Less noise would only have moved the edge, as a limit can lie as near to the common share as it likes.

The asked share now leaves out two deviations of the voltmeter's noise, so the setpoint rests that much further beyond the limit. A tripped converter or a meter has no such edge, and is as before.
On four converters at a droop of 0.01 and a `voltage_noise` of 0.001, true shares were 2.0 tolerances apart, and are now 0.24.

My first form took that much off at any share. A model that tested it cut a converter off and then lifted its limit: it held that setpoint, and carried 1.05 of its rating for good.
The clearance now fades out as the asked share leaves the limit behind, and is at most a third of the way from the limit to the rating. The finder's converter peaks at 0.96, where it was 0.92 with no clearance.

**Open** where that third is too little, as at that droop with a noise of 0.004. The first form mended it, but `safe` comes first.

The tests are the kept case of this name, `test_a_limit_that_ends_during_a_hold_overloads_no_converter` and `test_noisy_voltmeters_free_no_converter_from_its_limit`, whose noisiest form is the expected failure.
