# A run that was refused had moved a live part, and blocked its folder for good

A model that tested 0.4.0 started a second run with the same `--data` while the first made its tables. It renamed the first's `host-1`, and was then refused. The first wrote a new `host-1`, and every later run failed to rename that to a name that was taken.

A part is now set aside only under its folder's lock, so the second run is refused before it changes anything. A name that is taken gets an underscore, which frees the folders that 0.4.0 has blocked.

The tests are in `test_setting_aside.py`.
