# A low `ulimit -v` made a run hang or crash

A model that tested live runs saw a traceback at 1.5 GB. I tried limits from 200 MB up. Runs then ended in a segmentation fault, spun for good and ignored SIGTERM, or gave status 1, which means a broken promise.

The libraries reserve far more address space than they use, and fail in their own ways, so there is no error to catch. The failures were not even monotonic: 1 GB worked where 1.5 did not.

Every command now refuses a limit under 1,900 MiB, with status 2. A run of 6 controllers worked at 2,000,000 KiB on 4 cores, and at 2 GiB on 32. A larger one may need more; a thread that then cannot start names the limits.
The cost is that a light command, such as `init`, is refused too.

The check of `ulimit -u` counted only the run's own threads, though the limit is on all of a user's. It now adds those. The tests are in `tests/engine/live/test_live_limits.py`.
