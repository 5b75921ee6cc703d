# An early `gather` outlived the run's own verdict

Models that tested backups found three cases of a folder that was gathered while its run went on.

- With `--no-tables`, a later `gather` kept the early verdict, and hid a break. It now asks whether the folder was sealed from the ledger's verdict.
- With `--island`, the early tapes stayed when the folder was sealed anew, and it then counted as damaged. Tapes now go as tables do.
- Beside a host that was cut off but alive, `gather` took that host's unconfirmed rounds for the end, and gave `held` for a run that later broke a promise. A disk whose host is running now counts as unread, since it may still vote. And a whole run replaces the tables of a part of it, even if those have rounds that became void.

**Open.** Copies of a running run's folders cannot show that it went on. Their unconfirmed rounds are judged as they ran.

**Tests.** `test_an_early_look_does_not_hide_the_verdict`, the one after it, and `test_gather_beside_running_hosts_is_not_their_verdict`.
