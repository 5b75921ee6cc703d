# A rig whose converter was at a limit was called `broken`

Found by a model that tested the connectors, and by the one that mended [the changeover](a-changeover-on-a-rig-is-called-broken.md). The verdict said that the converter "was at no limit", though the rig flagged it.

**Cause.** The judge wanted the reading to equal the stated limit to a millionth. It knew no limit that the scenario did not state, as after a trip or under a cloud.

**Fix.** A stated limit is reached within the ammeter's stated error, noise and step. Where the rig has a flag, a node's asked share tells that it was set. What the converter gives is then its limit, and counts in the stir as it moves.
80 simulated runs with trips, steps and ramps of a limit all held when judged as rigs.

**Cost.** The flags are not in the records themselves, so for a converter that has one, the judge takes the node's word that it was set. It still checks the asked share against the droop line.

**Test.** In `tests/judge/test_rig_readings.py`, `test_a_converter_at_its_limit_need_not_read_exactly_that` and the two tests after it.
