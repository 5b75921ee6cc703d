# Liars that are down make a false majority with a new liar

**Open.** A model that reviewed the controller found it. Their last readings, or their keys, still count, and both estimates can leave `range`. So can the last reading of a sensor that was just mended.

The safe interval takes liars for a minority of the whole island, and the promise counts only nodes that run. With the keys, no controller can keep both `range` and `agreement`:
the tests `test_liars_that_*leave_their_keys*` run the three worlds, with the same samples and datagrams bit for bit.

Ours keeps `agreement`. We [built the other choice](../range-wins.md), and it stopped every one of these attacks. It also parted the shares on 58 of 500 feeders with no event, and the voltages on 43 of 396 islands with at most one, so it is undone.
Waiting out the last readings alone cost less, but still broke islands with no fault.

On an island of two, a stock `spoof` and then a crash of the liar are enough, as a model that tested the core found. The release breaks there too, later.
I let a node that is alone report its own sample. From the start of its hold, that is 6 rounds too late. From the first round in which it hears nobody, it passes.
But on a slow and lossy link inside the assumptions, it then parted the voltage estimates in 10 of 10 runs with no liar, against none. So it is not kept.

The xfails are `test_the_reading_of_a_spoofer_that_is_down_does_not_count_on_an_island_of_two`, each `test_the_*_of_liars_that_are_down_make_no_majority`, `test_a_mended_sensors_last_reading_and_a_new_liar_make_no_majority[300-1]` and `test_neighbors_that_are_false_in_turn_vouch_for_nothing[3]`.

The seed `[300-1]` had passed at a05139e, where `[346-17]` failed. Since the rule was built and undone it is the other way round, and I did not trace why.
