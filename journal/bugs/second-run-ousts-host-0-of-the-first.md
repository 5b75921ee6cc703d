# A second run on other hosts took over a running one

A model that tested the hosts found it, with no fault. A run on C and B joined the run on A and B as a replacement for A, which was then told that it had been superseded.

Hosts compared only the number of hosts. They now compare the names, the version, the plug-ins' digests and host 0's folder. A host that is part of no run yet also takes no segment and no order from anybody.

The test is `test_a_second_run_of_the_scenario_does_not_join_the_first`. Every host must now spell `--hosts` alike, as the manual always had it.
