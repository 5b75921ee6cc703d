# A new run ran no round, and returned the previous run's verdict

A model that tested the hosts found it. After a run was finished by `gather --hosts`, the next one, with a new `--out` and an edited policy, ended in 2 s with the first run's records.

A host 0 with an empty folder joined any run of the same scenario, and only the end of `run` marked a part as collected. Now `gather --hosts` does too, once the run is known to be over.
Hosts remember host 0's folder, and a host 0 that names another is refused while they hold an uncollected part. A host that rejoins says so.
Two runs with the same command and the same folder, removed in between, still cannot be told from a replacement, and are meant not to be.

The test is `test_after_gather_the_next_run_is_a_new_one_and_both_can_be_gathered`. A replacement for host 0 must now name the same `--out`.
