# A slow start failed its roll call, and `--wait` was refused

Models that tested 0.4.0 started 320 controllers on a shared core. The roll call failed after 60 s, while controllers were still answering. `--wait`, which the manual offers for a slow plant, was refused on one machine.

Each stage had a fixed time by the wall clock. It now fails only once no process has reached a stage, or ended a round of the warm-up, for `--wait`. In every such wait, time for which the command was suspended no longer counts. The watch over a running plant likewise takes restarts for progress. `run` takes `--wait` without `--hosts`.

[The wait between hosts](hosts-gave-up-on-a-slow-start.md) was mended later. The cost is that a hung process is named later, once the others have all answered.

The tests are `test_a_roll_call_lasts_while_processes_keep_answering` and the next.
