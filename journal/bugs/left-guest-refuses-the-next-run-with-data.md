# With `--data`, a guest that had left a run by Ctrl-C refused the next run

A model that tested the hosts found it. The guest exited with 2, "made with another --out", although host 0 had its whole log.

The records were compared with the command before any host was asked. So a part that was left gave way only to a run with the very same `--out` and options.
Such a guest now first asks host 0. If that calls the roll of this command's run, the old part is set aside. If host 0 refuses the command, or calls no roll within `--wait`, the refusal stands and the part stays where it is.
Setting it aside without asking would have turned a mistyped rejoin into one on an empty disk.

The test is `test_a_guest_that_has_left_takes_a_new_out_for_the_next_run`. The cost is that this refusal can take `--wait` to come.
