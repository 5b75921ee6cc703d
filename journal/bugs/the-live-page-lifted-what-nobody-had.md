# The live page lifted an isolation that no neighbor had

Found by a model that tested 8f5c3ec1. It said "no longer isolated" once all neighbors were down or hijacked. It also raised an alarm with the reason "in order", and showed only eight first failures.

**Cause.** With no known opinion, the worst was taken to be `trusted`. Any mark, even `trusted`, lent its reason to whatever the others still held.

**Fix.** An isolation stands until some neighbor is known to hold otherwise. An alarm comes only from a mark of its own kind. All first failures are listed.

**Test.** `test_an_isolation_stands_until_a_neighbor_is_known_to_lift_it` and `test_a_mark_that_is_lifted_raises_no_alarm`.
