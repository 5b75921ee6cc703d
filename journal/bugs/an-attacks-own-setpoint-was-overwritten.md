# An attack's own `setpoint` was overwritten

A model that tested plug-ins of 0.4 saw one hardly attack, and the run held.

**Cause.** 0.5.0 gave that name a meaning, and set it in each round.

**Fix.** An attack that has set it by the end of `start` keeps it.

**Test.** `test_an_attack_may_keep_a_setpoint_of_its_own`.
