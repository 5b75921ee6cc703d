# A long spike proved no silence

A model that tested 0.4.0 from outside found this. Nodes steered by messages that were 16 rounds old, and `stale` and `hold` held, as long as the delay came from the weather.

**Cause.** Only events proved a link silent. The other proof, `heard`, was counted by the age that the policy accepts, and not by the documented 10 rounds.

**Fix.** A long spike makes its link silent while it delays all that is sent. So does a delay of exactly 10 rounds on the virtual engine. `heard` counts timely messages under any policy.

**Test.** The rows `uses spiked messages` and `uses late messages` of `tests/judge/test_flaws_beside_nuisances.py`, and the test of `heard` in `tests/judge/test_fair_verdicts.py`.

A spike that delays by over 200 rounds still proves nothing for a single link, since the running judge learns of its end too late. Nor does a measured `silence`, which may be a loss of 21%.
