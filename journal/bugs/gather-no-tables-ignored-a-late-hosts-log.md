# `gather --no-tables` and `--island` repeated `held` though a late host's log was broken

A model that tested 0.4.0 healed a partition after the verdict. Host 0 kept `held` while the other three hosts of the same command said `broken`. The judges were asked again only for a contested verdict.

Now they are asked whenever the hosts hold segments that the verdict lacks, and tables that were added before are made again. Without `--hosts`, such segments lead to a whole gathering.
If a log that the old verdict had is out of reach too, the command says that the verdict is out of date, and exits with 3.

The tests are `test_a_late_log_changes_the_verdict_though_no_table_is_asked_for` and `test_a_verdict_that_is_out_of_date_and_cannot_be_renewed_is_not_repeated`.

The script that first showed it parts four hosts in halves, and expects host 0 to say `held`. That now [takes over half of the hosts](a-replaced-machine-still-spoke-for-its-host.md), so the script stops in its set-up. With status 3 expected there, a model that tested it saw it pass.
