# The virtual repeat of a live run lacked its measured faults

A model that tested several hosts had a host's restart trip a bug in a policy. The repeat that the manual gives held, so the policy looked mended.

The folder's `scenario.toml` must stay the plan that the judge reads, so the faults are added when a virtual run loads that file from beside a `faults.parquet`. Each becomes the event that the judge takes it for. A lossy way so becomes a cut.
No event is like a link that is silent in one direction, or a controller that runs on without its plant. A pause in place of the latter would hide a bug in the very rounds in question, so such a repeat is refused.

The tests are in `tests/runfolder/test_repeat.py`.
