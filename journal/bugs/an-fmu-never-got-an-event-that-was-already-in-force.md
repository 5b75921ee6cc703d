# An FMU never got an event that was in force at its first step

Found by a model that tested 8f5c3ec1. A unit without load inputs ignored an overload of round 0, or one that began while its host was away. The gate passed.

**Cause.** A missing input was compared with the first step's value, which already had the event.

**Fix.** It is compared with what the island states. That also covers a constant profile.

**Test.** `test_no_event_is_dropped_for_being_in_force_at_the_first_step`, for four kinds of event.
