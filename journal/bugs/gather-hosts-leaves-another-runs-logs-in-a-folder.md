# `gather --hosts` copied a later run's logs into a finished folder

A model that tested the records found it. Every later `gather` of that folder then failed.

A finished folder has no `part.json`, so the gatherer named no run, and took whatever the hosts offered. It now names the run of `run.json` too. Each host looks for that run's part, also among those
that a later run has set aside, and refuses if it has another.

The test is `test_gather_copies_nothing_of_a_later_run_into_a_finished_folder`. It costs nothing.
