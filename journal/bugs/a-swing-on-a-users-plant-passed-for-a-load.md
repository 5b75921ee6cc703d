# On a user's plant, the controller's own swing passed for a moving load

A model that tested 0.4.0 from outside found this. A controller that hunted by 3% got `agreement: held`, where the built-in plant gave `broken`.

**Cause.** All current beyond the stated loads counted as an unstated load, and a capacitor draws current whenever the voltage moves.

**Fix.** The unstated move is the least that is left under any of 42 passive models: a current, a resistance or a power, beside a capacitor of up to 16 times the stated one. No capacitor explains a true step, since the levels before and after it differ. The search ends at the first model under which the loads rest.

**Test.** The row `hunts` of `tests/judge/test_flaws_beside_nuisances.py`.

I considered an allowance in proportion to the voltage's slope. By a rough estimate it would swallow true steps at short rounds or a large droop, so I did not build it.
Ringing that is faster than a round cannot be told from the records, and stays an expected failure. A rig's loads are found as before.
Faster swings of the controllers do not hide: periods of 2, 3, 5 and 10 rounds, at one node or all, broke `agreement` on two plants of a user's, of which one has inductors.
