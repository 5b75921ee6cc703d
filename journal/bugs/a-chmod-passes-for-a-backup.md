# A change of the files' mode passes for a backup

A model that tested the mend for [a backup beside a lost disk](a-backup-and-a-lost-disk-erased-a-break.md) found it. After `chmod -R` or `cp -al` on two of three hosts' folders and a reboot, every resume exits with 3. 0.5.0 resumes such a run. `gather` still reads it, and copying the third folder too lets it go on.

**Cause.** A backup that is put back in place is known by a `ctime` that is later than its `mtime`, and those commands give the same.

The same tester put a backup back with `rsync -r --inplace`, which keeps no times. That is not noticed, and beside a lost disk it still erases a confirmed break.

**Open.** File times mark some sound disks and miss some backups. The check stays, since what it prevents is a false `held`, and what it causes is a refusal. A fix that is left: never let a rebooted disk make a quorum beside a lost one, unless the operator says that it is current.

**Test.** `test_a_disk_whose_files_got_another_mode_is_no_copy` is an expected failure.
