# A break in the rounds that a kill took was held

Models that tested 0.5.0 found it three ways. A false estimate just before a kill was `held`. A load peak that trips a line never ran, and the gate passed. And a replay with sound code broke `durable` after a resume.

A host that went on from its own disk began after the newest write of any store, and [skipped the rounds between](../no-round-is-skipped.md).

It now runs them again. The script for the replay can no longer set its case up, since it demands lost rounds. Its replay exits with 0.

The tests are `test_the_events_of_void_rounds_run_again_as_planned` and `test_a_resume_on_its_own_disk_skips_no_round_though_its_store_is_ahead`.
