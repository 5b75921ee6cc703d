# PV gave more than the sun had, and held a swell for good

A model that tested battery sites found both. PV behind a long cable made 520 kWh of a profile of 500. And after a gust of 3 s, a site stayed at 1.32 per unit to the end.

**Cause.** MPPT worked out a power, and set it as a current. So the PV gave that power times its voltage. Above 1 / 0.85 per unit, that was all of the load.

**Fix.** Both built-in plants solve such PV as generation of constant power. A user's own plant takes currents, so it gets the one for the last round's voltage.
Two twins are mended with it. A battery's last round was also reckoned at nominal voltage, and could give more than was left. And a `min_kw` above 0 or a negative `load_a` gives more in a swell, for which the PV now leaves room.

**Not built.** The last round's voltage for every plant is less code. But the PV would give too much in each round of a rise, and by my arithmetic the delay swings behind a small converter with a steep droop.
I first meant to record the PV's current as its limits. The judge takes a moving limit for a moving load, so a controller that swung the voltage would have excused itself. The table keeps the power.

**A regression.** I first gave the judge's load flow the PV's present share as its limits. In a swell that has already faded, so a surplus that `min_kw` forced lost its cause. A model that tested the fix saw that. The flow is at nominal voltage, so it takes the power (`test_a_swell_that_pv_is_forced_to_make_is_laid_to_the_overload`).

**Cost.** With dynamics, such PV has no current loop: it would trail its limit all the time, and so never count as at one. A battery's limit goes by the last voltage, so its last round can still be off by that round's rise.

**Test.** `tests/plant/test_plant_physics.py`, on 24 drawn sites. Before, PV gave too much on 22. My first form of it took round 110 for rest, where the capacitors of three sites were still discharging.
