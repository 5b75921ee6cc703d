# Prometheus saw no increase at the first fault or mark of a kind

Found by a model that tested 8f5c3ec1. The series first appeared as 1.

**Cause.** Only those of isolations and hosts were made in advance.

**Fix.** All counters are.

**Test.** `test_each_counter_is_served_as_0_before_its_first_increase`.
