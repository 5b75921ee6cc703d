# A second hijack erased the plain lie of `spoof` with `spare`, and `caught` was called broken

A model that tested the judge found it. The plain lie was added before the node's other attacks, and a disguise then made the message consistent again.
It is now added after all of them. The test is `test_no_second_hijack_covers_up_the_plain_lie_of_a_spoof`.
