# The same timeout on each host gave no verdict

A model that tested failing hosts found it. Host 0 was started 5 s after the others, with the same `--timeout`. The others left the run when theirs ran out, and took the majority with them.

A timeout was a Ctrl-C, at which any host but 0 only leaves. It now orders a stop on any host. A host of several ignores its own once the run has its verdict, so that it still makes the folder.

The test is `test_the_timeout_of_any_host_ends_the_run_with_its_verdict`.
