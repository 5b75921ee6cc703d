# A thread that copies the log to the backup died of a `TypeError`

A model that tested the operator's tools saw the traceback once in about 35 runs. That backup might then have lacked part of the log, in silence.

One thread read the time of an owed answer twice, and another cleared it in between. It is now read once.

The test is `test_a_backup_may_answer_just_while_it_is_being_timed`, which forces that order. It costs nothing.
