# `gather --hosts` copied a later run's logs into a finished folder

A model that tested the records found it. Every later `gather` of that folder then failed.

A finished folder has no `part.json`, so the gatherer named no run, and took whatever the hosts offered. It now names the run of `run.json` too. Each host looks for that run's part, also among those
that a later run has set aside, and refuses if it has another. A folder of other things is refused before anything is fetched.

The tests are `test_gather_copies_nothing_of_a_later_run_into_a_finished_folder` and `test_gather_from_hosts_writes_nothing_into_a_folder_of_other_things`. It costs nothing.
