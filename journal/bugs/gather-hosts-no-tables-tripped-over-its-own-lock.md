# On host 0, `gather --hosts --no-tables` tripped over its own lock

A model that tested 0.4.0 was told that a run was still going on, and got all logs and tables after all. On host 0 the part is the run folder, and the command locked it a second time.

Now it locks the run folder only if that is another one. The test is `test_host_0_gathers_without_tables_and_its_advice_works_as_printed`.
