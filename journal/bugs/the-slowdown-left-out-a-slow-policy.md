# The advised slowdown, and a rig's, left out a slow policy

Two models that reviewed changed tests found it. [An earlier fix](a-live-policy-was-fed-made-up-samples.md) took the user's policy out of the warm-up, and a test was made to patch it back in.
A rig then got a slowdown of 1 with a policy that takes three rounds.

**Fix.** With `--slowdown`, each controller with such a policy posts the mean CPU time of its real rounds, and the advice waits for round 200 or the end. The policy sees nothing but the run.
A plain mean advised 2.5 for a `steer` that takes three rounds. I guessed that round 32 was too early, but the whole run gave 2.8: the rounds just after a skip are cheap. So a skipped round counts as the one before it.
The machine's busy time alone would not do: a full core shows no more.

A rig needs its pace before round 0, and only calling a policy tells its cost. So without `--slowdown` it is timed in 60 virtual rounds on the built-in plant, in another process.
Those samples are a virtual run's. A failure there is ignored, and the advice from real rounds still comes.

**Test.** `test_hosts_on_one_machine_leave_room_for_each_other` is as it was at 8f5c3ec1. On a busy machine it passed without the fix too, as others' CPU time counts in it.
`test_so_does_a_policy_that_takes_three_rounds_at_one_node` and `test_nor_does_strict_time_make_one_to_find_out_that_it_is_slow` failed.

**Cost.** With a rig and no `--slowdown`, a policy is made once more for each node, and whatever it writes in those rounds stays written. Programs are not timed, as in 0.4.0.
