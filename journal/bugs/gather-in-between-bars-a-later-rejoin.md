# After one `gather` in mid-run, host 0 was refused whenever no other host answered at once

A model that tested the operator's tools found it. The message advised removing the folder of a run that was still going on.

The old `summary.json` marked the run as judged through every later start. It now counts only until its host has rejoined. And a judged host 0 waits `--wait` for a host that is out of reach.
If every other machine refuses the connection, it is still refused at once, and told that it can try again.

The tests are `test_a_verdict_from_before_its_last_start_does_not_bar_host_0` and `test_a_judged_host_0_waits_for_a_host_that_it_cannot_reach`. Such a refusal can now take `--wait`.
