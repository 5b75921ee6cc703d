# A majority of liars overloads an honest converter by messages alone

**Open.** A model traced the attack search's failures with five liars or more, and found four ways.

| case | share | cause |
|---|---|---|
| a false aim | 1.03 | It winds the voltage up and fills a converter. When it drops, the others fall faster than the filter's margin covers. |
| a false mean | 1.08 | A flip starts the whole urge in one round, and at each node in another. |
| a false overload | 1.09 | A board of full converters at a low mean lifts the limit of the share. |
| a doubter left behind | 1.02 | Liars on the wires make a node doubt itself, so it only creeps while the rest fall. |

**Tests.** The four of "a majority" in `tests/attacks/test_attack_sites.py`.
