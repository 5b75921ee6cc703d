# A majority of liars overloads an honest converter by messages alone

**Open** in part. A model traced the attack search's failures with five liars or more, and found four ways.

| case | share | cause |
|---|---|---|
| a false aim | 1.03 | It winds the voltage up and fills a converter. When it drops, the others fall faster than the filter's margin covers. |
| a false mean | 1.08 | A flip starts the whole urge in one round, and at each node in another. |
| a false overload | 1.09 | A board of full converters at a low mean lifts the limit of the share. |
| a doubter left behind | 1.02 | Liars on the wires make a node doubt itself, so it only creeps while the rest fall. |

**Fixes.** News takes the mean's error beyond the start of the urge by only 0.0005 a round. And a node passes the limit of its share on the board's word only once its own bus has been as low.

| drawn islands, half or more lying | overloaded before | mended | newly broken |
|---|---|---|---|
| 400 of 4 to 9 nodes, with large lies that flip | 124 | 33 | 3 |
| 300 that are 80 to 92% loaded, with a false overload | 245 | 55 | 7 |

In the second row, runs with any share over 1.05 fell from 119 to 13: to 74 by the first rule alone, and to 59 by the second.

**Cost.** Of 500 honest islands near an overload, one newly fails. As the overload ends, two nodes whose buses are back at 0.967 no longer rise on an old board, so a third stays over its limit for 7 rounds too long.

**The common cause.** The filter sheds in proportion to the excess, so it trails a voltage that the others lower by 0.003 to 0.009 a round, and liars choose when they do.
[The ramp limit](../the-ramp-limit.md) slows that fall at its source. It mends all four cases, and about four in five of the drawn ones. That entry says what is left.

**Tests.** Those of "a majority" in `tests/attacks/test_attack_sites.py`, and `test_a_false_majority_that_turns_overloads_no_converter_that_it_has_filled`.
