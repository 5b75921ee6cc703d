# A swell lasts if the only free converters are far from it

**Open** in part. Found by a model that tested battery sites. The batteries beside a PV plant fill up, and its bus is over 1.05 for some 25 rounds, where `safe` allows 20. There is no fault and no liar.

**Causes.** The lift's threefold haste ends once the mean is 0.02 off, as the urge takes over there. But a node gets that urge only as far as its own bus is off.
And a node spends all borrowed turns on small news, so a bus that then leaves its limits cannot say so for up to 27 rounds.

**Tried: the haste stays in a sag,** as far as the urge does not replace it, while the converters have 0.3 of room. Of 300 drawn sites like the first case, 101 were unsafe. It mended 52 and broke 1.
But liars can feign the sag: of 400 islands with a lying majority, it overloaded 19 more and mended 1. Ending the haste once the node's own bus is 0.02 off the other way took most of that back, and still mended 51 of 108 fresh sites.
That form newly broke none of 3,000 fuzzer seeds, but failed two tests. "a majority flips the mean alone" overloaded a converter again, and in `test_so_they_do_where_the_grid_rings_nearly_in_step_with_the_rounds`, `screen` named a healthy node.
The second was not traced.

**Fix.** With [the ramp limit](../the-ramp-limit.md), liars gain nothing by that form, so it is now in, and asks for no room. Of 420 islands with a lying majority, 18 fail without it and 16 with it.
Of 60 sites like the first case, 26 were unsafe. The two rules mend 14 and break none, and change no outcome of 60 honest islands near an overload.
It newly breaks wide seed 51101070. There two driven converters leave one free at a droop of 0.1, and the haste makes the mean swing beyond its tolerance.

The tester tried to save the last turn of a bus within 0.03 of a limit. That mended the second case, but its twin on only 1 of 3 seeds, and failed three tests.
I tried that for news alone, within 0.02 or 0.03 of a limit. A first form mended 18 or 19 of the 19 unsafe ones among 50 sites like the second case. But on 218 marginal seeds of the fuzzer, the form that spares narrow limits mended 6 and broke 6.
Three forms ran `test_a_far_converter_supplies_an_island_of_converters_at_a_limit`, and each failed it. That includes one for converters at a limit only. It was not traced, and none is in.

**Tests.** "a swell far from the free converters" and "a swell after much small news" in `tests/attacks/test_attack_sites.py`.

**A lead.** A move of the share was news only if half as large again for each turn already borrowed. That mended all 10 failures among 12 seeds of the second case. On 1,598 marginal seeds of the fuzzer it mended 5 and broke 2, the wide seeds 72002029 and 72002709, which were not traced.
With twice that step it fails `test_the_mean_yields_in_time_to_a_full_disk_at_a_small_droop`, and with half of it 3 of the 12 fail. The whole suite was not run with it, so it is not in.
