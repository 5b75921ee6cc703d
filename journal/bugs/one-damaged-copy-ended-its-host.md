# One damaged copy of a segment ended its host

A review found it by reading. A register with a wrong checksum was a failure of the whole disk, and the repair read it again at each rejoin.

Such a register now gives no vote on its own name, and the next copy of the chosen value replaces it. The test is `test_a_damaged_register_gives_no_vote_until_a_copy_has_replaced_it`.
