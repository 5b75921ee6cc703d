# A kill just after a scheduled restart on an empty disk was judged `broken`

A model that tested live runs found it: "its store has the setpoint nan". The store had been wiped in rounds that the log never got.

It is the setpoint's side of [stores of another age](copy-of-a-running-run-is-called-broken.md), and the same rule mends it. The test is `test_a_store_that_is_still_blank_after_such_a_wipe_has_lost_no_setpoint`.
