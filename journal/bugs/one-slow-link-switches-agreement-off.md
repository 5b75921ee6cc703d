# One slow link in short spikes switched `agreement` off for its whole island

A model that tested the fixes to the judge gave one link of 16 a delay of 5 rounds, under spikes of 6. A policy that left the grid 2% low got status 0.

The fix for [a leaf behind such a link](spike-on-a-slow-link-is-not-measured.md) caused it: it let every such spike end the quiet. But `hold` conflicts with `agreement` only where the spike cuts nodes off.

Now the link does not connect during the spike, and the quiet ends only if that splits a piece.
The test is `test_such_a_spike_ends_the_quiet_only_if_it_splits_a_piece`.
