# A healthy meter calls itself `faulty` if its only far end hides a lasting move of its bus

**Open.** Directed fuzzing found it, once in 2,000 runs that each had a liar or a broken sensor beside a meter. A far end's voltmeter drifted up as fast as its bus sank.
A `spoof` that begins with a sag does the same. It can break `agreement` and `stale`.

The meter's voltage has moved, its line's current has not, and the far end says that it stayed. That is just what a broken voltmeter of its own gives, and `caught` then asks for `faulty`.
I raised the least move from 0.01 to 0.015. Slow drifts were then marked late, since the island offsets part of them, and a larger lie misleads it all the same. It is now 0.0125.

The xfail is `test_a_healthy_meter_is_not_blamed_for_a_lasting_sag_that_its_far_end_hides`.
