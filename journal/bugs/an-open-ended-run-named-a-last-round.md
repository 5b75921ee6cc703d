# `inject` named a last round of an open-ended run

A model that tested 0.4.0 injected an event just after such a run had ended, and was told that it "ends at round 10000000". That is only the length that stands in for no end.

The refusal now says that the run has ended there. The test is `test_an_open_ended_run_names_no_last_round`.
