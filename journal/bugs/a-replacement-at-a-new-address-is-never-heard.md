# A replacement under the old name, but at a new address, was never heard

A model that tested the operator's tools found it. The replacement said that it rejoined, but its controllers stayed `joining`, and host 0 never took its log.

Each host looked the names up once, at its start. Now a host that is called from an unexpected address looks the caller's name up again.
If that leads to the caller, its connections go there, and its workers are told through their file of orders. Refusing such a host was weighed, but the manual allows a replacement.
The first mend told the workers the old and the new address. A model that tested it gave one host another's old address, and the next move then took both. They now go by the host's index.

The tests are `test_a_replacement_may_have_another_address_than_its_name_had` and `test_only_the_host_that_moves_is_followed_though_another_has_its_old_address`. It costs a look-up for each connection from behind NAT, in a thread of its own.
The name must lead to the new address on every host before the replacement starts.
