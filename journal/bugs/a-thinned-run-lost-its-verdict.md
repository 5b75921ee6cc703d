# A kill just before `summary.json` lost a thinned run's verdict

A model that tested kills found it. The logs went, with the ledger and its verdict, before the command saved that verdict. A resume could then judge only the rows that the budget had left.

**Fix.** Whatever removes the logs saves the ledger's verdict first. A resumed command that finds logs beside finished tables does that step again.

**Test.** `test_the_hosts_verdict_is_saved_before_the_ledger_goes`.
