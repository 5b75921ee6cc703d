# With standard output or standard error closed, commands exited with 1

A model that tested the verdict ran `verify run >&-` on a run that held, and got status 1, which means a broken promise.

Python sets `sys.stdout` to `None` for a closed descriptor, and the command used it before its error handling began. The first file that it opened
would also have got the stream's number.

Each closed standard stream now gets the null device first. The test is `test_a_closed_standard_stream_changes_no_exit_status` in
`tests/judge/test_whole_verdicts.py`.
