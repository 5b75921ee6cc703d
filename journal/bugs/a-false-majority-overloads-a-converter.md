# A false majority overloads an honest converter

**Open.** A model that reviewed the controller found it: three liars of five swing a large honest converter, and a small one beside it cannot shed as fast.

The new gains made it milder, without aiming at it. Of 32 variations, 13 overloaded it before, by up to a fifth. Now 12 do. The eight that I read have a converter of 30 times its size, and are over by about 0.01.
I suspected the new leave to give more in a sag that all share, but without it the kept case reaches the same 1.0107. I made no attempt of my own: strides that allow for the ratings are still untried.

The expected failure is `test_a_false_majority_overloads_no_honest_converter[300]`.
