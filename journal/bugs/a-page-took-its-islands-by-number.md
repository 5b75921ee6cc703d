# A page took its islands' records by number

A tester, a model, ran `report` and then `gather --island` on a run without tables. The old page stayed, with "list index out of range".

**Cause.** The page paired the verdict's islands with the folder's by their place. The hosts' verdict has all islands, and the folder only the gathered ones. 0.4.0 deleted the page here, which hid the mistake.

**Fix.** They go by name, and only gathered islands are drawn.

**Test.** `test_a_page_is_renewed_when_one_island_has_been_gathered`.
