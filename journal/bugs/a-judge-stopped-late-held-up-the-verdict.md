# A judge that was stopped after its first answer held up the verdict for good

A model that reviewed 0.4.0 found it by reading: only the first request to the judge's process had a deadline. Later ones may rightly take long, so a fixed time would not do. The launcher now looks at the process between waits, and judges by itself if that is stopped. There is no cost.

The test is `test_a_judge_that_is_stopped_after_its_first_answer_holds_up_no_verdict`.
