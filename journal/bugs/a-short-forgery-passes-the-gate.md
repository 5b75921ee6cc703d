# A short `forge` inside the receiver's gate went uncaught

**Open** in part. A model that reviewed the controller found it. Just after a load step a gate spans the old estimate and the new aim, so a forgery of a round or two can pass it and still be far off.
It showed in 2 of 1,000 directed runs.

The forger's working does not go on from its last message, and its next one does not go on from the forgery. An honest node's always does.
A neighbor whose working leaps by over three quarters of the least forgery that is due is now `suspect` for 20 rounds. That is no proof, as a `spoof` ends in the same way.
The test is `test_a_forgery_of_one_round_is_marked_although_it_passes_the_gate`. Of 2,500 directed runs, one was left.

This fails if the messages on both sides of the forgery are lost: `test_such_a_forgery_is_marked_on_lossy_links_too` is the xfail.
A second model also looked for a leap across one or two lost messages. None of that test's 60 seeds then missed the forgery, against 4.
But an honest estimate moves as far after a load step: 9 of 20 such runs with no liar had a false alarm, against none. So it is not kept.
A forger of one's own can also keep its last estimate and forge its input, which is free. The gate then only bounds it.

The built-in liars that ride the gate's edge leap too, when a load step widens it, and are then briefly `suspect`. That bounds none of their harm, but the studies took it for being named,
and stopped checking their limits. They now count only an isolation, or a liar that a board leaves out.
