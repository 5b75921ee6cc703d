# A meter's small bias is marked late if a load steps just after it

**Open.** A model that tested the fixes reported that a biased meter was now marked late. In 500 directed runs with a bias of 0.021 to 0.1, 112 missed the 50 rounds at a05139e, and 31 do now. But two of those had held.

The likely cause of one: the meter blames itself only once its own move has stayed over 0.0125 for 25 rounds. A sag can take a bias of 0.021 under that for a moment, and the count begins anew. That case is late on 16 of 20 seeds, where it was on 2.

With a least move of 0.01 it was late on 2 of 8. I did not keep that: it is the value at which [a healthy meter called itself `faulty`](a-far-end-hides-a-sag-from-a-meter.md), and a false alarm is worse than a late mark.

The xfail is `test_a_small_bias_of_a_meter_is_marked_in_time_although_a_load_steps_just_after`.
