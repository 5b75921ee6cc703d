# A healthy meter called itself `faulty` 230 rounds after a liar hid a passing move

**Mended.** `fuzz --wide` found it on the seed 42000757, where it broke `stale` and `agreement`. 9cd4876 fails in the same way.

In round 43 all loads fall away, and a meter's bus leaps by 0.12. In that round a far end begins to report 0.15 too little, which hides the leap. So the meter takes the blame.
Three rounds later its voltage is back, and nothing is marked. But the blame stood until the two ends agreed again, and the meter did not hear its other two far ends.
When the island later crept up by 0.0125, the meter took that for its own lasting move, although the far end was by then 0.1 from where it had been.

It is not [the case that no rule can avoid](a-far-end-hides-a-sag-from-a-meter.md), in which the hidden move lasts and the far end seems to stay.

If a meter is back where it was over 25 rounds after it took the blame, that move has passed. A later one now counts only while the far end has not moved further than the meter.

I weighed two other rules, and ran neither. To drop the blame once the meter is back would lose a true bias for good if a sag offset it for a while.
To weigh the two moves from the start would delay the mark of a bias that a sag offsets in part. A test pins each of these.

The price: a true bias that a sag has offset for over 25 rounds counts again only once the sag is about half undone. [That mark was late before](a-load-step-delays-a-meters-mark.md), too.

The tests are `test_a_passing_move_that_a_liar_hid_does_not_make_a_later_one_the_meters_own` and those after it, in `tests/control/test_control_meter.py`.

## A later move against the lie

A liar could still mislead the meter if the bus later moved by half the lie, against it, and stayed there. A model that reviewed the journal noted that, and directed runs showed it.
From its own samples the meter cannot tell that from a bias which a sag has offset. But the island often can, since the liar's other far ends doubt it too.
So a far end that the signed doubts have named begins no mark. It ends none either, or a far end that turned liar would clear a broken meter.

In 450 fresh runs in which a liar hides a load step's sag, and limits later bring another, 114 had a false alarm. With this and [the next mend](a-small-lie-made-a-shared-fall-a-meters-own.md), 79 of those have none, and no run has a new one.
In the two of the rest that I read, the hidden sag itself lasted 25 rounds, before the doubts were signed.

**Open** where nobody else can name the liar. `test_so_does_one_that_hid_a_passing_sag_if_the_bus_later_sinks_for_good` runs two worlds with the same samples at every node.
The expected failure is `test_nor_does_one_that_nobody_can_name`.
