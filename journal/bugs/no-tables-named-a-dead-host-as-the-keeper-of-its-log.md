# After `--no-tables`, the advice named a destroyed host and not its backups

A model that tested 0.4.0 freed the disks that the advice did not name, and with them the only copies of a lost host's log. It listed the hosts that wrote a log, not those that hold it.

Now, once any host has failed or restarted, it names all. Naming only the holders at the time of the verdict would save disk, but a host that was cut off then may have more.
The test is `test_after_a_failure_the_backups_logs_must_be_kept_too`.
