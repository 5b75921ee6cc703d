# A bus's heading could not end in its unit, and "thousands of kW" were kW

Testers, which are models, left both as leads. A profile refused `village (kW)` as an unknown bus. `Load (thousands of kW)` was read as kW, and `Load (amp hours)` as if it stated no unit.

**Cause.** A heading was matched with the buses' names only as a whole. The reader of units knew a scale only in digits.

**Fix.** A stated power, energy or fraction is taken off a heading's end before the match. Scales in words, and ampere-hours, are refused by name.

**Tests.** `test_a_buss_heading_may_end_in_its_unit`, and new cases of `test_a_unit_that_is_no_power_or_is_unknown_is_not_taken_for_kilowatts`.

**What failed.** The first try took off any known unit. Then `shop hp`, `shop (A)` and `shop min` would all have driven the bus `shop`, though they may name other things.
