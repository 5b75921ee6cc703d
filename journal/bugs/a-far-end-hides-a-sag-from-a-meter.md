# A healthy meter calls itself `faulty` if its only far end hides a lasting move of its bus

**Mended for a `spoof`, and shown impossible in general.** Directed fuzzing found it, once in 2,000 runs that each had a liar or a broken sensor beside a meter. A far end's voltmeter drifted up as fast as its bus sank.
A `spoof` that begins with a sag does the same. It can break `agreement` and `stale`.

The meter's voltage has moved, its line's current has not, and the far end says that it stayed. That is just what a broken voltmeter of its own gives, and `caught` then asks for `faulty`.
I raised the least move from 0.01 to 0.015. Slow drifts were then marked late, since the island offsets part of them, and a larger lie misleads it all the same. It is now 0.0125.

A `spoof` moves its line currents to fit its false voltage. So the drop that it signs puts the meter's bus just where the meter reads it, and the two differ only on the line's current. A meter's own broken voltmeter does not give that, and the meter now takes it for the far end's fault.
My first form held any miss against that drop. With exact sensors the drop's rounding then excused a slow drift, in 1 of 300 fuzzed runs. The miss must now be over the least move that counts.
The test is `test_a_healthy_meter_is_not_blamed_for_a_lasting_sag_that_a_spoof_hides`.

I weighed waiting until the far end signs a doubt of the meter, which a `spoof` never does. But neither does a healthy far end whose line is idle, so broken meters would have been missed.

No rule can do it for every far end. In one world the meter's voltmeter reads 0.025 low. In the other, a load moves to the far end's bus, which sags by 0.025, and that node's voltmeter and one line's ammeter hide it.
Every controller of the island gets the same samples in both, to 1e-6. `caught` asks for `faulty` in the first, and in the second that is a false alarm.
`test_a_far_end_that_hides_a_sag_looks_like_a_meters_own_broken_voltmeter` runs both. The judge has no exception for it.

A third case came up on a plant with inductors. Once a far end had declared its own fault, the meter no longer saw it leap, but still held the old dispute. True leaps of the load then passed for noise.
A declared fault now ends the dispute (`test_nor_for_loads_that_leap_once_its_far_end_has_owned_up`).

`fuzz --hardware` meets the general case on the seed 7700233. The meter's only far end has a voltmeter without noise, which has been stuck for 330 rounds, and it is then hijacked.
Two load steps in a row take the bus down by up to 0.066, for over 45 rounds. The far end signs a voltage within 0.0006 of its last, but not the same to the bit, so it does not pass for stuck. No new rule was tried.
