# A split rig's noise counted as stir

A model that tested rigs found it. While any breaker split a rig, shares 0.08 apart passed with status 0. A rig's loads had no stir by section of their own, so the general one was used. That took the loads that are inferred from noisy voltmeters.

A section's stir now comes from its `load` registers and flags, as a whole rig's does. The test is `test_noise_is_no_stir_in_a_split_rig_either`.
