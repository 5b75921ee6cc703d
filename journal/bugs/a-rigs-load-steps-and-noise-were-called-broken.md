# A load step on a rig, or its stated noise, broke `agreement`

Found by a model that tested the connectors. Loads beyond the ratings also got no cause.

**Cause.** The judge took a rig's loads from the scenario, and each noisy reading for the truth.

**Fix.** `judge/readings.py` steadies the readings and takes the loads from them. A first try summed the steadied shares; the noise of a swinging share then passed for a stir and hid the swing. The sum is now steadied by itself.

**Cost.** On a rig the shares' tolerance grows by 2.5 times `current_noise`, and the mean voltage's by 1.3 times `voltage_noise`. Start-up can count as a stir for a while: 72 simulated runs that were judged as rigs, with steps of 0 to 15 kW, all held, and those without a step were judged in about 68% of 800 rounds, not 75%. [A changeover](a-changeover-on-a-rig-is-called-broken.md) needed more.

**Test.** `tests/judge/test_rig_readings.py`.
