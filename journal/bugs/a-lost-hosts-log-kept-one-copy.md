# The log of a host that stayed away kept a single copy

The model that mended the backups found it by reading. Only a host itself made copies of its log. So once it was destroyed, the loss of its backup at any later time took all of its rows.

Now a backup that has had no answer from a host for a third of `--wait` copies that host's log to the next of its candidates. That one does the same in return, so two copies are kept up, and the log does not travel around the ring.
A shorter wait would copy a whole log at every restart.

Two hosts that are destroyed within that time still take a log with them, and a destroyed host takes its last segment. No rule saves rows that never left a machine, unless every round waits for a second one.

The test is `test_the_log_of_a_host_that_stays_away_outlasts_its_backup`. It costs the room for one more log on one host, and a question to each of three hosts in every twelfth of `--wait`.
