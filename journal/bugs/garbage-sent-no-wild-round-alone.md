# `garbage` sent no wild round number by itself, as that went uncaught

The fuzzer found the miss (seed 71001017), and a model that listed the known bugs noted that the attack had been changed, and not the controller.
A neighbor got only a blank message that was dated 1,000 rounds ahead. A proof may not rest on when a datagram came, so that was taken for a wrong clock.

But a node's clock also dates its gate, which each message carries once the node has joined. A message with no gate, or one from another time, is now the proof `wrong round`.
It needs neither the receiver's clock nor its memory, and `explain` redoes it. `garbage` sends the blank message as it first did.
The test is `test_a_wild_round_number_is_proof_by_itself`. A plug-in attack that builds a message from nothing must now give it a gate, or is isolated.

A true message with a flipped bit or noise for records still gets a false estimate too, as it may otherwise be true in every word.
