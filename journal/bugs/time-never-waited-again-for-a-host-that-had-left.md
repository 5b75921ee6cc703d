# After Ctrl-C and a rejoin, time never waited for that host again

A model that tested the core had host 1 of a spread run leave by Ctrl-C and rejoin, and later froze it for a second. A true isolation was dated before its hijack, and the run was `broken`, 3 times of 3. 0.4.0 has this too.

A host that ends in good order tells its mates that it owes them nothing more. They keep the greatest of all that a host has said, since heartbeats can overtake each other. They kept it for the host's next start too. A start that had got ahead behind a one-way cut would outlive itself in the same way.

A new start now clears what was heard of the last. If it is behind, it is sent nothing but heartbeats until it has caught up, as after any absence.

The test is `test_what_a_hosts_last_start_had_done_says_nothing_of_its_next`.
