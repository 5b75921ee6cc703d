# `message.reference` followed a broken sensor

Found by a model that tested 8f5c3ec1. A detector that tested the droop line saw 0.003 of a bias of 0.04.

**Cause.** The reference was clipped to the readings. That is right only for readings that have passed the controller's own check.

**Fix.** Under a policy that does not screen, it is the lagged setpoint alone.

**Test.** `test_the_reference_that_a_detector_gets_does_not_follow_a_broken_sensor`.
