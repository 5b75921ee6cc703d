# A gate's upper bound on `violations` or `excused` could not fail

A model that tested the clients suspected it from reading the code. With `at_most.findings.safe.violations = 5`, the gate passed a run in which more than five converters broke `safe`.

A list counts as its length, but those two keep only their first few entries. A full one is now "5 or more", which can meet a lower bound and never an upper one.
Counting it as `violation_count` would have changed the meaning of bounds that were right, since that counts rounds and the list counts nodes.

The test is `test_a_list_that_keeps_only_its_first_few_meets_no_upper_bound`. The cost: a list of exactly five fails an upper bound that it meets.
