# Once the judge was killed, nothing was thinned and `--fail-fast` was off

A model that tested 0.4.0 killed `gridsieve-judge`. The run passed its budget without a word, and an open-ended one ran on after a break.

Only that process thins, warns and finds breaks, and the launcher took its place only at the end.

Now the launcher starts another, in a fresh interpreter as it has threads by then. If that one dies before it is first heard, it gives up, and says what is off.
The test is `test_a_killed_judge_is_replaced_so_that_fail_fast_still_ends_the_run`.
