# Weak lines were missed beside a converter that is not free, and the controllers were blamed

A model that tested the fixes to the judge found it on a chain of six, with one driven converter or one broken line sensor. The last release named `weak_lines`.

The second load flow moved each such converter by the mean's error over the droop, as if its own current moved no voltage. On weak lines that overshot
many times: from a share of 0.70 to 0.38, where its droop line gives 0.65. The outside checker had copied the formula, so it could not notice.

The flow now solves for the droop lines by the secant method, in at most 60 flows, and only if the first flow shows a cause. The cost was not timed.
The outside checker solves them by Newton's method. The test is `test_weak_lines_are_seen_beside_a_converter_that_is_not_free`.
