# The fuzzer broke an ammeter that a meter does not have

A model saw it in a campaign with `--channels --hardware`, at seed 44000746. `verify` refused the run's own scenario.

**Cause.** Only false data was checked against what can hit a meter, and not the other events in duty cycles.

**Fix.** All are checked.

**Test.** `test_a_drawn_scenario_with_meters_is_read_back`.
