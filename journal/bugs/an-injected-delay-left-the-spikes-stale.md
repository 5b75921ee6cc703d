# An injected delay left the running judge's spikes out of date

A model that tested 0.4.0 from outside found this. `--fail-fast` ended a sound run for a break of `agreement` that `verify` did not find.

**Cause.** The judge works out the long spikes ahead of time. A link's delay adds to a spike's, and the list was kept when one was injected.

**Fix.** The list is dropped when the island's events change.

**Test.** `test_an_injected_delay_makes_spikes_long_from_its_first_round` in `tests/runfolder/test_follower.py`.

Each injected event costs one more pass over the island's weather so far, if its spikes can be long.
