# Two sensor faults that cancel on the droop line go unnoticed

The fuzzer found it. They look like a load step, unless enough far ends outvote the node.

**Open.** There was no new attempt. [The review](../controller-third-review.md) has the cases.

The expected failure is each `test_two_faults_that_cancel_*`.
