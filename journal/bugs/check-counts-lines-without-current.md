# `check` promised that a false voltage would be named across lines that carry no current

Found by a model that read the tools. Equal converters with equal loads were all called nameable. It also offered links "for 2
hijacks" to an island of four, where two are half.

**Cause.** It counted wires, though a controller draws nothing from a line whose current is within its sensor's tolerance.

**Fix.** A line counts only if some stage puts more than that through it. No greater `f` is advised for hijacks that would be
half of the island. A first fix offered no links there at all, which left `study` nothing to price on a ring of four.

**Test.** `test_a_false_voltage_can_be_named_only_between_two_lines` in `tests/tools/check/test_check_scenarios.py`, which had asserted
the wrong answer for a site without currents, and `test_links_are_offered_but_no_f_for_hijacks_that_are_half_of_the_island` in
`tests/tools/check/test_check_agrees.py`.
