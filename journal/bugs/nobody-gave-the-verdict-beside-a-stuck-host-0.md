# Nobody gave the verdict beside a host 0 that was stuck

Models that tested failing hosts found two cases.

- Host 0's disk hung. Its event loop still answered, so the others stood by for ever. They now wait only for a host that can sync its folder.
- Host 0 was suspended, and held the lock of a shared `--out`. The stand-in left in silence, with status 0, although the run was `broken`. It now prints the verdict, exits with its status, and says how to finish the folder.

A model that reviewed the design found a third by reading: a lasting error while a host made the verdict was tried again for ever, in silence. That host now leaves with the error, and another tries. It also hears a notice while it fetches logs.

**Tests.** tests/engine/cluster/test_standing_in.py.
