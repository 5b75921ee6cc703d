# One round's pause of a liar switched `caught` off for the rest of the run

A model that tested the verdict paused a liar for one round, ten rounds after its first lie. A policy that never isolated it got exit status 0.

A duty existed only if its whole deadline was free of interruptions. A second one, for a neighbor that connects later, was dropped if the liar had
ever stopped, since nothing showed that it still lied. A full disk dropped the duty too.

Duties now have clocks that stop: see [the design](../duties.md). The tests are in `tests/judge/test_duties.py`, from
`test_a_gap_of_one_round_stops_the_clock_for_one_round` on. The judge now also reads `claims.parquet`.

My first version asked for a connection in the round in which the first lie is read. A pause of the liar in just that round still dropped the duty for a short lie.
