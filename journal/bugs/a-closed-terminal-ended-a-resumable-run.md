# A closed terminal ended a resumable run for good

A model that tested starts by ssh found it. SIGHUP counted as Ctrl-C, so a dropped login sealed a `--resume` run, and on host 0 that of the whole fleet.

**Fix.** Where a run can go on without this command, SIGHUP is a notice, as SIGTERM is. Under `nohup` it stays ignored.

**Test.** `test_a_closed_terminal_only_saves_a_run_that_can_go_on`.
