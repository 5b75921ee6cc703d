# `explain` cried tampering about stores that were on another host

A model that tested the tools found it, by asking about an isolation while a `--spread` run went on. A store that was elsewhere counted as an empty one.

A run without tables now gets the same treatment as [one whose tables are damaged](explain-blames-the-evidence-for-a-damaged-table.md). Only a record with a bad signature gives status 1 in mid-run.

The test is `test_a_store_on_another_host_is_not_missed_while_the_run_goes_on`.
