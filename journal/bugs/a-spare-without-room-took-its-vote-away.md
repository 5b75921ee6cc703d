# A spare without room took its vote away

It showed once a spare's lack of room no longer deleted the run. Of four hosts one was killed, and the spare left, since only a host that ran other islands could decline one. Two of four voters then decided nothing.

A host that runs nothing may now decline too, and stays as a voter and keeper. It is asked again once another host has gone. It fails only if no other host could ever take the island, or if it has just joined for that, so that its operator sees the error.

The test is `test_a_host_with_no_room_at_all_is_passed_over_until_another_has_gone`.
