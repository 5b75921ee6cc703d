# An event whose sync outlasted the run was in `scenario.toml`

A model that tested [the withdrawal of late events](an-event-that-did-not-happen-was-told-and-listed.md) made a trip's sync last past the end of a run on one machine. The trip never happened, but the virtual repeat had it and was `broken`.

Events were withdrawn only while the workers ran. One machine now also withdraws all that it has not saved when they end. That alone was not enough: the verdict read the file of events before the withdrawal was in it, and named an event that `scenario.toml` lacked. So the verdict now waits for that write.

The tests are `test_one_machine_withdraws_an_event_whose_sync_outlasts_its_rounds` and `test_an_event_whose_sync_outlasts_the_run_is_in_no_verdict`.
