# While its terminal took no output, a live run logged nothing

A model that tested the operator's tools found it. One thread drew the progress and cut the segments. After Ctrl-S and a kill, `gather` had 288 of 1,945 rounds.

A live run now calls its progress from a thread of its own. The test is `test_the_log_goes_on_while_progress_cannot_be_shown`.
