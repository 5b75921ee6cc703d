# A gate failed on an energy of 0

A model that tested gates bounded a converter's `off_share_hours`. The gate passed when the converter was driven off its share, and failed with "no value" when it was not. So did a bound on a bus's `unserved_kwh`.

**Cause.** The gate reads the figures as summary.json has them, and that leaves those zeros out.

**Fix.** The gate puts them back for the island's own converters and buses. A misspelled name still has no value.

**Test.** `test_an_energy_of_0_is_a_value_but_a_bus_that_is_not_there_has_none`.

[`unsafe_incidents` had the same mistake](a-gate-failed-on-0-unsafe-incidents.md).
