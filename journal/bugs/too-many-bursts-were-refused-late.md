# Too many bursts were refused only after a minute

Found by a model that tested 8f5c3ec1. Two periodic events together passed the limit of 2,000,000.

**Cause.** The first event's bursts were made before the second's were counted.

**Fix.** All are counted first.

**Test.** `test_too_many_bursts_are_refused_before_any_is_made`.
