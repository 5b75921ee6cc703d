# A part that a signal killed passed for a failed connection

A model that tested other machines killed a part before round 0, as a lack of memory does. `ssh` then exits with 255 and no word, which is also its status for a failed connection. So the part was started again until `--wait` was over.

A shell now stays with the part, and gives 128 plus the signal. It traps the signals that a scheduler sends to a whole job, so that it outlasts a part that is handing over its log.
Telling the two cases apart by ssh's silence was weighed: `-q` silences a failed connection too.

The test is `test_a_part_that_a_signal_kills_is_not_taken_for_a_failed_connection`.
