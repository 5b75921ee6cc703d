# One try to rejoin on a full disk ended the run on every host

A model that tested the operator's tools found it. The host first wrote when it was running again, and a disk that fails then fails the run.

A rejoin asked for no room at all. It now needs room for the rest of its own log, and makes a few files to see that it can.

The test is `test_a_try_to_rejoin_on_a_full_disk_does_not_end_the_run`. It costs a rejoin four small files that are not kept.
