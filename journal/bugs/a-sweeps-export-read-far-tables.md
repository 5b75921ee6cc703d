# `export` of a stranger's sweep read tables anywhere

Found by a model that tested 933b71a2. Without `--trust-code`, a scenario beside the sweep could name any file as a table, and the error then showed its first line.

**Cause.** Only the scenario's own path had to be near.

**Fix.** The same check now sits in `named_file`, through which each table and profile of a scenario passes. The bundled scenarios' tables count as near.

**Cost.** Your own sweep needs the flag if a table lies outside the working folder and the folder that holds the sweep.

**Test.** `test_a_sweeps_export_reads_a_far_table_only_with_trust`.
