# `explain` said that a sound run had kept an isolation out of its verdicts

A model that tested the tools saw it twice, and left the scenario. A 6 s sync was out when the node signed, and an order voided the record while it waited. So it was stored, and rightly never reported.

`explain` allowed for an order within 100 rounds of the signing. It now counts from the round in which the store took the record.

The test is `test_a_record_that_an_order_overtook_in_the_disks_queue_was_not_kept_back`.
