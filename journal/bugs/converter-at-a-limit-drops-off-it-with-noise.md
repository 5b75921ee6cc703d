# A converter that was just at its limit dipped off it with the voltmeter's noise

A model that tested [the mend of the asked share](converters-at-a-limit-swing-the-median.md) found it, with no event: at a droop of 0.01 or twice the usual noise, with a limit a little under the others' share. The release held.

Since that mend the setpoint of a converter at a limit follows its voltage more quickly, and has about twice the noise. Where that exceeded the way to the limit, the true share dipped.
Less noise would only have moved the edge, as a limit can lie as near to the common share as it likes.

The asked share now leaves out two deviations of the voltmeter's noise, so the setpoint rests that much further beyond the limit. A tripped converter or a meter has no such edge, and is as before.
On four converters at a droop of 0.01, true shares were 2.0 and 7.5 tolerances apart with a `voltage_noise` of 0.001 and 0.004, and are now 0.24 and 0.22.

The cost is that much windup: 0.02 of a share with the default droop and sensors, which the converter gives for a few rounds when its limit is lifted.

The tests are the kept case of this name and `test_noisy_voltmeters_free_no_converter_from_its_limit`.
