# A gate failed on 0 unsafe incidents of a cause

A model that tested gates wrote `at_most = { unsafe_incidents.none = 0 }`. A faultless run failed it with "no value", so the gate could never pass.

**Cause.** summary.json lists only the causes that occurred. It is the same mistake as with [an energy of 0](a-gate-failed-on-an-energy-of-0.md).

**Fix.** The gate puts back the zeros of `none` and of each cause. It only sees a verdict that was just worked out, never an older summary that lacks the key. A misspelled cause still has no value. The only other table with absent keys is `attacks`, where an attack that never lied rightly has none.

**What its tester broke.** A run that ended within start-up got zeros too, although nothing had been counted, and its gate passed. It has no value again (`test_nor_has_any_in_a_run_that_ended_within_its_start_up`).

**Tests.** `test_no_incident_of_a_cause_is_a_value`, `test_a_cause_of_no_unsafe_incident_counts_0_but_a_misspelled_one_has_no_value`, and `test_and_one_that_has_some_keeps_its_count`.
