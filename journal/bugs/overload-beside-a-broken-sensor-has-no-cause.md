# An overload beside a large compromised converter was laid to the controllers

A model that tested the verdict loaded converters of 20, 20 and 60 kW with 105 kW, the large one with a dead line sensor. The incidents had no cause. The last release named `overload`.

[The fix for sags](sag-is-excused-as-overload.md) caused it. One of its flows took the loads at nominal voltage, but the other converter's current from the sag, where constant-power loads draw more. That left the free ones too little.

The difference between the two totals is now spread over all converters that are at no limit, by rating. Taking the recorded current as a power would have mended this case, but lets a sag make a cause where loads are resistive.
It costs one more load flow. The test is `test_an_overload_is_seen_beside_a_large_compromised_converter`.
