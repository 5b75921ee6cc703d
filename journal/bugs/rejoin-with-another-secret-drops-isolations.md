# A host that rejoined with another secret dropped its isolations

A model that tested the hosts found it. Started from a shell without `GRIDSIEVE_SECRET`, the host made a secret of its own, ran under new keys, and found no stored isolation valid.

A host with its own disk needs no answer to rejoin, so nobody checked its secret. `part.json` now holds the run's mark, with a check value of the secret, the version and the plug-ins' digests, and a host is held against it before it starts anything.

The test is `test_a_rejoin_with_another_secret_or_plug_in_is_refused_by_name`. A part of an older release can be gathered, but not rejoined.
