# `fg`, a minute after the run's planned end, could give "the simulator failed"

A model that tested live runs found it. The launcher woke before its workers, saw that none had moved for longer than `--wait`, and gave up.

It counted time in which it had been frozen itself. Now it counts only time in which it was looking.

The test is `test_time_in_which_the_launcher_was_frozen_is_not_held_against_a_worker`. It costs nothing.
