# A swell lasts if the only free converters are far from it

**Open.** Found by a model that tested battery sites. The batteries beside a PV plant fill up, and its bus is over 1.05 for some 25 rounds, where `safe` allows 20. There is no fault and no liar.

**Causes.** The lift's threefold haste ends once the mean is 0.02 off, as the urge takes over there. But a node gets that urge only as far as its own bus is off.
And a node spends all borrowed turns on small news, so a bus that then leaves its limits cannot say so for up to 27 rounds.

The tester tried to save the last turn of a bus within 0.03 of a limit. That mended the second case, but its twin on only 1 of 3 seeds, and failed three tests.

**Tests.** "a swell far from the free converters" and "a swell after much small news" in `tests/attacks/test_attack_sites.py`.
