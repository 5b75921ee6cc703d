# Liars that are down made a false majority with a new liar

A model that reviewed the controller found it. Their last readings, or their keys, still counted, and both estimates could leave `range`. So could the last reading of a sensor that was just mended.

The safe interval took liars for a minority of the whole island, and the promise counted only nodes that run. With the keys, no controller can keep both `range` and `agreement` under that count:
the tests `test_liars_that_*leave_their_keys*` run the three worlds, with the same samples and datagrams bit for bit.

[A first mend](../range-wins.md) parted the estimates of feeders with no fault, and was undone. Letting a node that is alone report its own sample parted them in 10 of 10 runs on a slow and lossy link.

**Fix.** [On robust links no count is used](../range-by-the-links.md), so no number of liars helps. On others, `range` assumes `healthy_majority`, which counts liars that are down.
Everywhere, a reading counts only together with those that were said at the same time. The tests are `tests/attacks/test_attack_range.py`, and `test_a_mended_sensors_last_reading_and_a_new_liar_make_no_majority`.

That assumption was wider than its proof, which needs an accomplice that runs. Once every compromised node has been down for a whole window, the island is just like one whose healthy majority has crashed, and `range` is judged again.
The controller kept it in all of 230 such runs. The test is `test_liars_that_are_all_long_down_make_no_majority`.

Two corners were left, and are [settled too](../mended-readings.md):

- Broken sensors take an island outside the assumptions, and are mended. Nodes follow their last readings for a while, and the verdict said `broken`. No rule can leave them as soon as the judge asked, so `range` now has the exception `mended_readings`.
- A stepped sensor's change of one step counted as none, so its mended fault and a new liar moved an estimate by that step. Now a node must have said the value before the survey's moment too.
