# A small lie made a fall of the whole island a meter's own

**Mended.** A model that worked on the law found it with `fuzz --hardware`, on the seed 51201235. A healthy meter called itself `faulty`, which broke `stale`.

As the island collapsed, the meter's only far end began to report 0.006 too much. That hid one round of the fall, so the meter took the blame.
Both ends then fell by another 0.05, and the meter counted all of that as its own move. A liar was meant to need 0.0125.

A move now lasts only while that much of it is unshared, by the far end's newest word. My first guess was to use its newest clear word, but the line had fallen idle, and that word was 19 rounds old.

Of 450 fresh runs in which a far end hides a move, 11 had a false alarm. With this and [the rule for named liars](a-meters-blame-outlived-its-move.md), 7 of them have none, and no run has a new one.
Of 450 with a broken meter, the same 6 break `caught` before and after.

The test is `test_a_small_lie_does_not_make_a_move_of_both_ends_the_meters_own`.
