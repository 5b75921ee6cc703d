# A genset's ramp limited its current, and in the run's time

A model that tested sites saw gensets collapse at a steady load, and batteries run empty only because of `compress`.

**Cause.** The ceiling lay one step above the last share, and the step came from `round_ms` alone.

**Fix.** [a-ramp-of-power.md](../a-ramp-of-power.md) has it, with its cost.

**Test.** `test_gensets_carry_a_steady_power_while_the_voltage_falls` and `test_a_gensets_ramp_costs_the_batteries_the_same_at_any_compress`
