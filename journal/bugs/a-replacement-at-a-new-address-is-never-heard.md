# A replacement under the old name, but at a new address, was never heard

A model that tested the operator's tools found it. The replacement said that it rejoined, but its controllers stayed `joining`, and host 0 never took its log.

Each host looked the names up once, at its start. Now a host that is called from an unexpected address looks the caller's name up again.
If that leads to the caller, its connections go there, and its workers are told through their file of orders. Refusing such a host was weighed, but the manual allows a replacement.

The test is `test_a_replacement_may_have_another_address_than_its_name_had`. It costs a look-up for each connection from behind NAT, in a thread of its own.
The name must lead to the new address on every host before the replacement starts.
