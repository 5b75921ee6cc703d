# `gather` on another node turned a sound live run into `broken`

A model that tested other machines found it, with a stand-in in which `flock` always succeeds. That is how a lock on a folder behaves between nodes of NFS, Lustre and GPFS.

**Cause.** The gathering moved copies of the stores over the files that the controllers had open. Those went on in files without a name, and the run's end logged the stale copies.

**Mend.** A writer also holds a record lock on `scenario.toml`, which those file systems do share. A file of its own for that would have had to be known to every check for an empty folder. Mounts without any shared lock exist too. So a gathering now leaves each store in place that is the same as its copy, or has changed since it began.
A lease that the holder renews was weighed. It would make each `gather` after a crash wait, and cannot tell a suspended job from a dead one.

The same tester found that NFS can make a link and report an error, so that a new `--out` was refused. A draft with two links now counts as published.

The tests are in `tests/system/test_shared_folders.py`, and `test_a_store_that_a_running_controller_has_open_stays_in_its_place`. Nothing was run on a real shared file system.
