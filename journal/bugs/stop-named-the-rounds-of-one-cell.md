# `stop` named the rounds of one cell

A model that tested 0.5.0 gave `stop` on a host that was behind. It said 247 rounds, and the verdict had 937.

The host answered from its own cells, although it had just asked all owners.

It now names the furthest of all, ended islands included.

The test is `test_a_stop_names_the_last_round_of_the_run_on_a_host_that_is_behind_too`.
