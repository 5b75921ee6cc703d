# A swell lasts although one converter could just take the surplus

**Open.** `gridsieve attack harbour --rounds 700 --trials 200` finds it in 2 trials. One battery is driven to 1.5 at night, and only the other can take current.
At nominal voltage that would be 68 to 88 kW of its 80, as the loads move. So some rounds are an `overload`, and over 20 are not.
The voltage stays near 1.085 and that battery's share at -1.03 to -1.19, for some 120 rounds, until the load grows. The verdict gives no cause, and is right.

The converter is over its limit, so the filter sheds, which raises the voltage. Loads of fixed power then draw less current, and leave it more to take. A lower setpoint would cure both, as `test_as_a_lower_setpoint_would_end_it` shows.

This mirrors [the sag](a-sag-outlasts-its-overload.md). The law watches whether rising helps when all converters give their most, and has no such rule for those that take.
Its mirror would not be enough, since the sources here stand at their floor of 0, and not at the limit of the share.

The expected failure is `test_a_swell_ends_where_one_converter_can_just_take_the_surplus`.

**Tried.** A converter took more than its limit as its bus rose, as far as its share estimate allowed. The swell then lasted 41 rounds, where it had lasted to the end. Without the estimate's bound the test passes.
But any high bus could then overload a converter, by a quarter at 1.05 and a droop of 0.05, also where others have room. Neither is in.
