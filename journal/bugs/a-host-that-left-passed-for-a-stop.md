# A killed open-ended run gave 0 if a host had once left it

Found by a model that tested two hosts. One left by Ctrl-C and rejoined, and much later both were killed. `gather` said `held` and `asked_to_stop`.

**Cause.** The orderly end of any start of any host counted as the run's.

**Fix.** Without an order to stop, only the end of a host's last start counts, and only if no host ran further.

**Test.** `test_a_host_that_once_left_an_open_ended_run_did_not_stop_it`.
