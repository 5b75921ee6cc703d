# A crash or a pause hid a live program's hang

A model that tested the fixes saw it. A program that hung up to 10 rounds before its node crashed, or paused for good, gave status 0. The virtual engine gives 3.
The signal came before `timeout_s` was over, and so short a gap is no fault.

Now a running node with a program gets its signal only once it has finished the round before the event. A program that hangs thus runs into its timeout. A node that is starting, paused or stopped is not waited for.
The test is `test_so_is_one_that_hangs_just_before_a_crash_or_a_pause`.

The cost: a slow answer delays the crash, and `events` has the later round. A program that hangs in its greeting, within 10 rounds of the next crash or the end, is still not noticed, since a hung disk looks the same to its parent.
The first attempt ended a run whose first kill had to wait. `test_a_slow_answer_only_delays_a_crash` showed that.
The second never woke a node that got ready during its pause, as after `fg`. A model that tested the fix found that, and the test is `test_a_program_that_got_ready_during_a_pause_is_woken_all_the_same`.
