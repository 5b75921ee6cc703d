# `export` lacks the estimates that a node sent while it was still `joining`

**Mended.** A tester, a model, saw nulls in `carried` under `average` where the receiver had got a number.

Most such nulls are right: a node that is catching up sends zeros with the flag `JOINING`, which are no estimates. But one that has caught up and has no usable neighbor yet is still `joining`, and sends real ones. At a run's start that is one round of each node.

**Cause.** A log has the sent estimate only where it differs from the reported one. `rounds` then blanks the reported one of a `joining` node, and so has neither. `sent_est_*` in `labelled` is null there too. No verdict depends on it.

**Fix.** `sent_voltage` and `sent_share` get the log's estimates in those rows, as the table is made. That was held back at first, as it changes the `rounds` table, and came with format 5.

**Test.** `test_so_it_did_while_its_sender_was_joining`.
