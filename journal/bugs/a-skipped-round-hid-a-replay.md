# A replay of one round got away just after its sender had skipped a round

A model that tested the core found it, in live runs with short freezes. The first release missed it too.

A message was held against the sender's last only if their rounds were consecutive. But a node's working goes on from its last message however many rounds it skips, unless a message between them says that it joins.
So their serial numbers are now what must be consecutive.

The test is `test_a_replay_of_one_round_is_isolated_just_after_skipped_rounds`.
