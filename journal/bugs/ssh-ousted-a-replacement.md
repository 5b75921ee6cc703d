# Host 0 threw a replacement out once the old machine answered ssh

A model that tested starts by ssh found it. Host 0 started each failed part again without asking who had its index by then, and the later start wins.

**Fix.** It starts none while the ledger has a live host of another name under that index.

**Test.** `test_a_part_is_not_started_again_while_another_machine_has_its_place`.
