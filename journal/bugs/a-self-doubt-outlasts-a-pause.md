# A node that was mended during a long pause woke up `faulty`

The wide fuzzer found it, once in 700 runs, and it broke `stale`. Its far ends had outvoted the node before the pause. Those doubts had long run out,
but the node wrote its first message before it looked at their dates. It now looks first.

A meter's guess had the same mistake, in a form that I had just put in: it stood until a far end agreed again, so for good if that one was down.
With no word from the far end for 130 rounds, it now stands only if the meter's voltage and current have not jumped since.
My first form asked only that the voltage stay off, and a load that moved at the repair kept a mended meter `faulty`.

The tests are `test_a_node_that_was_outvoted_before_a_long_pause_is_not_faulty_after_it` and `test_a_meter_that_is_mended_while_it_hears_nothing_is_trusted_again`.
