# An island could stay in a sag that overloaded every converter

A model that tested the mend of [the start-up sag](screened-never-leaves-start-up-sag.md) found it, with voltage limits of 10%. The fuzzer found it with the usual limits, where converters at a limit leave the rest all the current that a sag adds.

A converter was allowed only the overload that a guess at the loads explained. No guess fits: a lower voltage raises the current of a fixed power, and lowers a resistor's.
Now, once the board shows every converter full and the mean at its limit, each node watches how the island's current answers its voltage, and says in its message that it may give more while rising helps.

Four forms failed. Going by the node's own sample, nodes took each other's moves for the loads', and an overload of resistors that had been safe was not. Ending the leave as soon as one converter was less than full made the island swing by 0.2.
Leaving out missing converters overloaded the rest for those that hold. A leave that reached up to nominal voltage ran a converter with a broken sensor as hard as the others, where the judge finds no cause.

A converter that is off the board may hold its droop line, and then sheds its rating over the droop for each unit that the voltage rises. A fixed power sheds at most the island's current.
So missing converters are now left out only while the first is the less. With more of them missing, rising would add to the others' current.

The tests are `test_a_start_up_sag_inside_wide_limits`, `test_a_sag_ends_although_converters_at_a_limit_leave_the_rest_all_its_current` and `test_an_overload_of_resistors_is_still_met_with_a_lower_voltage`,
and for a missing converter `test_a_start_up_sag_inside_wide_limits_beside_a_cut_off_converter`.
