# Two sensor faults that cancel on the droop line went unnoticed

The fuzzer found it. They look like a load step, and only the far ends of a node's own lines could outvote it. One is never enough, as it may be the liar.

A far end's other lines measure the same bus, and their drops were in the signed readings already. A node now holds those against its own sample too, and counts their signers among its opponents.
A reading marks a line without current, which may be open. A node signs afresh when a far end and a node beyond it come to doubt each other, or the heartbeat would miss the 50 rounds.
The tests are `test_two_faults_that_cancel_*`.

My first form made a node with a broken line sensor call itself `faulty`. Witnesses now count only while no far end bears the node's voltage out.
It also called witnesses to every dispute, and those extra readings tipped a marginal case of `agreement`.

Where far ends and witnesses together could all be liars, the faults still go unnoticed, as [at a meter](broken-meter-is-never-due.md).
