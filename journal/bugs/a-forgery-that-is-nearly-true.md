# A forgery that was nearly true was called uncaught

The fuzzer found it, about once in 5,000 runs. A forger said 0.9843 for one round, where its honest code would have sent 0.9820, and did send 0.9840 in the next round.
No screen can leave out the first and trust the last.

The judge measured the forgery against the node's recorded estimate, which was still 0.936. That trails the sent one for some rounds after an overload.

A voltage forgery of up to 50 rounds must now be far from the true mean as well. I first asked that of every forgery, but it let a baseline off a long one, and a lag of
some rounds does not explain that. The test is the case `a-forgery-that-is-nearly-true` in `tests/fuzz/cases`, which is no longer expected to fail.
Recorded estimates are still not the sent ones.
