# Two faults of one stuck contact broke `caught`

A model that tested grids let a second `stuck` begin during a first. The contact read the truth, and the judge asked for a mark.

**Cause.** The judge took what the contact held from the line's state before the second fault. The plant keeps what it held under the first.

**Fix.** The judge goes back to the start of the first of the faults that overlap or touch.

**Test.** `test_contacts_that_are_stuck_already_keep_what_they_hold_through_a_second_fault`
