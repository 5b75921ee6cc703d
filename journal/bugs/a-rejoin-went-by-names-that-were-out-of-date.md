# A rejoin went by names that were out of date

A model that tested failing hosts found the first, and a review the other two.

- A host that rejoined called the old address of another host's replacement, so one more loss ended the run. If the ledger has the listed name and then a later one, the later is now tried first.
- A rejoin was refused once a dead host's name no longer resolved. Only the start of a new run now needs all names.
- Look-ups had no limit, and shared their threads with the log's writes. Each name now has at most one, in a thread of its own. After 0.25 s, the address that it had will do.

The first costs one more connection to a host that has two names. The tests are `test_a_host_that_rejoins_by_its_first_command_finds_anothers_replacement`, `test_a_host_rejoins_although_the_name_of_a_dead_one_is_gone` and `test_a_name_server_that_hangs_holds_up_no_call_to_a_known_host`.
