# A host at another's old address answered for it

A model that tested the operator's tools found it. Two hosts failed, and the first came back at the second's address. It then backed its log up to itself, so half of that log was lost with its disk. And a confirmed hijack never reached the second host.

Nothing told a connection which host had answered, and connections outlast a move. Now each greeting names the host that gives it, and a connection to the wrong one fails as if nobody had answered.

The test is `test_a_host_at_anothers_old_address_is_not_taken_for_it`, and the tester's script passes. It costs one field in the hosts' protocol.
