# A truncated table made `explain` call a true isolation false, and its evidence invented

A model that tested the tools found it. Errors of reading were listed with those of the evidence, and the audit went on with no events, so every liar looked honest.

Only tables that are there and whole can show that a record is missing, false or invented. Without them the audit draws no such conclusion, in `explain` or the report, and the status is 3. A store or key that differs from the manifest still gives 1.

The tests are `test_a_damaged_table_is_not_blamed_on_the_evidence` and the one after it. Two cases of an older test had expected the evidence to be blamed.
