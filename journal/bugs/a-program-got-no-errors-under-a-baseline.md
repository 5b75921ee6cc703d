# Under a baseline, a program's `share_error` and `lift` were 0

Found by a model that tested 8f5c3ec1. The example never moved its converter, and `agreement` broke.

**Cause.** Only `Screened.prepare` fills in what they are made of.

**Fix.** Under any other policy the lift is 1, and the error is from the mean of the node's and its neighbors' estimates. The first try took the node's own estimate, which under `cooperative` is its share, and so gave 0 again.

**Test.** `test_it_is_told_its_errors_under_any_policy`.
