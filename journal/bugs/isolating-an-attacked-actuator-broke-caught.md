# Isolating a node with an attacked actuator broke `caught`

A model that tested 0.4.0 from outside found this. A detector got status 1 for isolating a hijacked node in five rounds.

**Cause.** The rule that readings alone isolate nobody went by a trait that `actuator` shares with `drive`. The promise names only `drive` and `spoof`.

**Fix.** The rule covers what the promise names.

**Test.** `test_a_node_with_an_attacked_actuator_may_be_isolated` in `tests/judge/test_fair_verdicts.py`.
