# The log of a host that stayed away kept a single copy

The model that mended the backups found it by reading. Only a host itself made copies of its log. So once it was destroyed, the loss of its backup at any later time took all of its rows.

Now a backup that gets no answer from a host copies that host's log to the next of its candidates. That one does the same in return, so two copies are kept up, and the log does not travel around the ring.
It first waited for a third of `--wait`, so as not to copy a log at every restart. Runs with random faults had twice lost a log to two wipes 3 and 4 s apart, so it now begins at once.

Two hosts that are destroyed before the copy is made still take a log with them, and a destroyed host takes its last segment. No rule saves rows that never left a machine, unless every round waits for a second one.

The test is `test_the_log_of_a_host_that_stays_away_outlasts_its_backup`. It costs the room for one more copy of the log of each host that was ever away, and a question to each of three hosts every 0.75 s.
