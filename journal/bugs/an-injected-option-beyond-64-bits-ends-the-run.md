# An injected option beyond 64 bits ended the run

A model that tested the core found it, with `flip = 99999999999999999999`. The event passed its checks and was confirmed, and then the log could not encode it.

`inject` now encodes the event first, and refuses it if that fails. Bounds on each built-in option would have missed those of plug-ins. A file may still have such a number, as its scenario is kept as text.

The test is `test_an_option_that_no_log_can_hold_is_refused`.
