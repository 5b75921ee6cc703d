# The `gather` that a run on several hosts advised was refused

A model that tested 0.4.0 pasted `gridsieve gather -- run --hosts A,B`, and got status 2. The function that quotes commands took `--hosts` for a file's name, and put `--` before it.
The advice also lacked the run's `--port`, `--data` and `--secret-file`, and ended in a placeholder.

Now it has every option that reaches the hosts, and nothing else on its line.
The test is `test_host_0_gathers_without_tables_and_its_advice_works_as_printed`.
