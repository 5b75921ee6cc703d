# A false majority overloads an honest converter

A model that reviewed the controller found it: three liars of five swing a large honest converter, and a small one beside it cannot shed as fast.

A large converter takes the voltage along, so its stride was more than the others' filters follow. Its error now counts for less, by half of its part of the island's rating.
Of 100 random islands of 3 to 9 with half or more lying, 20 overloaded a converter without a cause, and 7 did after. Taking off four fifths of that part also left 7.

**Open.** In the runs that remain, the false board leads a small converter to its limit, and then turns. The others' first move puts it up to 0.04 over, for one round.
No node knows that its majority is false, so only a wider margin for all would help, and that would cost every honest island as much of its rating.

The test is `test_a_false_majority_overloads_no_honest_converter`. The expected failure is `test_a_false_majority_that_turns_overloads_no_converter_that_it_has_filled`.
