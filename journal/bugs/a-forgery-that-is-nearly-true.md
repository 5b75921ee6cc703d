# A forgery that was nearly true was called uncaught

The fuzzer found it, about once in 5,000 runs. A forger said 0.9843 for one round, where its honest code would have sent 0.9820, and did send 0.9840 in the next round.
No screen can leave out the first and trust the last.

The judge measured the forgery against the node's recorded estimate, which was still 0.936. That trails the sent one for some rounds after an overload.

At first a brief voltage forgery had to be far from the true mean as well. That only stood in for the estimate that was not on record, and no two worlds force it.
Now `claims` has the estimates that a liar would have sent, and the judge measures from those. In an older folder it takes the recorded ones, so there such a run is called `broken`.
The tests are `test_a_forgery_is_off_from_the_estimate_that_it_replaces`, and the case of this name in `tests/tools/fuzz/cases`. Each row of `claims` costs 16 bytes more.
