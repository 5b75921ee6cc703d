# Two sensor faults that cancel on the droop line went unnoticed

**Open** in part. The fuzzer found it. They look like a load step, and only the far ends of a node's own lines could outvote it. One is never enough, as it may be the liar.

A far end's other lines measure the same bus, and their drops were in the signed readings already. A node now holds those against its own sample too, and counts their signers among its opponents.
A reading marks a line without current, which may be open. A node signs afresh when a far end and a node beyond it come to doubt each other, or the heartbeat would miss the 50 rounds.
The tests are `test_two_faults_that_cancel_*`.

My first form made a node with a broken line sensor call itself `faulty`. Witnesses now count only while no far end bears the node's voltage out.
It also called witnesses to every dispute, and those extra readings tipped a marginal case of `agreement`.

Where far ends and witnesses together could all be liars, the faults still go unnoticed, as [at a meter](broken-meter-is-never-due.md).
That was so in 132 of 300 fuzzed grids with two faults made to cancel exactly. I gave converters the meters' guess at which end moved. That passed the case,
but a healthy converter then called itself `faulty` when its far end hid a sag with a `spoof` of 0.015 or 0.02. One liar is likelier than two faults that cancel, so I took it out.
The xfail is `test_two_faults_that_cancel_are_noticed_where_all_witnesses_could_lie`.
