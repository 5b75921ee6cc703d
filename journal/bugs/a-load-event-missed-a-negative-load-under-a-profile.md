# A `load` event did nothing to a negative load that had a generation profile

A tester, a model, switched off a PV bus with `scale = 0`. Nothing happened, and a gate passed that 0.4.0 failed.

**Cause.** Since a negative load counts as a load, the bus's generation was kept apart from it. Only then was the negative load turned into generation, which left the event a load of 0 to scale.

**Fix.** It is turned into generation first, so such a bus is just like one with `generation_kw`. A multiple for `all` now passes it over too, as it would have had the same effect.

**Test.** `test_a_negative_load_under_a_generation_profile_is_generation`.
