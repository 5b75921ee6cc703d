# An honest island with slow converters swung by 6% for good

A model that tested the controller found it: six nodes, a droop of 0.08 and `lag_ms = 200`, with no event.

The law was an integrator whose gains ignored the lag. It went on adding to a setpoint that the converter had yet to follow, and the urge made that a limit cycle.
Each move now takes back `k` times what is still under way, with `k = sqrt(a (1 − lag)) − (1 − lag)`, which keeps the damping ratio at 1/2. It is 0 up to a lag of about 1.5 rounds.
The message's `reference` says what is under way, so the wire is unchanged and neighbors still redo the move.

I did not build two other designs. Inverting the lag leaves a wild setpoint if the node crashes in mid-move, and is unstable if a real converter is quicker than its data sheet.
Steering the reference with no overdrive is safe, but makes the filter as slow as the converter.

The damping also slowed a minority's creep, until a cut-off pair could not keep up with the others. A model that tested the change found that. The creep now makes up for it: `test_a_cut_off_pair_of_slow_converters_keeps_up`.

The test is `test_slow_converters`. [The law on any data sheet](../law-on-any-data-sheet.md) has the costs.
