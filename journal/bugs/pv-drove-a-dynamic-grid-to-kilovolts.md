# With dynamics, PV drove a grid of 750 V to 13,900 V

Found by a model that tested battery sites.

**Cause.** A converter whose two limits were equal always counted as at its ceiling, and only a floor fades above 1.3 per unit. The default plant compared the faded limits.

**Fix.** So does the dynamic one. That also mends a converter with equal `min_kw` and `max_kw`. PV now [fades as generation does](pv-was-a-fixed-current.md).

**Test.** `test_both_plants_come_to_rest_at_one_point_near_nominal` in `tests/plant/test_plant_physics.py` failed on 7 of 24 sites.
