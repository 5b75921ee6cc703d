# No run was possible where folders cannot be synced

A model that tested 0.4.0 made `fsync` of a folder give `EINVAL`, as some shared file systems do. Every run was refused with "Invalid argument".

That answer means that there is no such sync to be had, so it is now passed over, for folders only. Any other error, and any error for a file, still fails. On such a file system, whether a new file's name outlasts a power loss is up to the file system.

The test is in `test_folder_syncs.py`.
