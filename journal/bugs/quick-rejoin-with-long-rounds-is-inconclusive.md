# With long rounds, a host that rejoined at once made the run inconclusive

A model that tested the hosts found it, with rounds of 1 s. The host was said to have run for four rounds that no log had.

It was back so soon that no beat was missed, and the beats that announce a start were then taken for running. They now never count against a host's last moments. Those are also at least four rounds, because a log dates itself up to two whole rounds back.

The test is `test_a_rejoin_within_a_few_long_rounds_loses_only_last_moments`. With rounds of over 0.5 s, four lost rounds now pass as last moments, though they take more than 2 s.
