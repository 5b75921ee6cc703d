# Near an overload, a sag lasts while a large converter is missing

**Open.** A model that tested the core found it, once in about 700 runs. A trip leaves a load of 0.96 of the rating. A converter with half of that is then reinstated on a slow disk, and holds for some 25 rounds.
The buses stay under their limit until it is back, and the verdict gives no cause. Without the reinstatement the grid is unsafe too, with the cause `overload`.

The way out of such a sag is for all to exceed their ratings together, so that the voltage rises and every current falls. They do not while much of the rating is off the board, as a converter that holds would shed its load on them.
The judge finds `overload` with that converter on its droop line. It does not with the converter at its recorded share, which is above the others', and a cause must show in both.

I let them rise whatever is missing. The finder's run then had no failure, though the test's form of it still had one. And on a chain of five with two crashed controllers and a step to 0.86 of the rating, a converter carried 1.10 where it had carried 1.04, and the bus was still unsafe. So it is not kept.

It is also the commonest of the fuzzer's unsafe runs that have no cause. There the missing converters were down, cut off, isolated or driven, and the rest sat at or just over their limit for hundreds of rounds.

The expected failure is `test_a_shared_sag_ends_although_a_large_converter_rejoins_slowly`.
