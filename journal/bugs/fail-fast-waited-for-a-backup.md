# `--fail-fast` never ended the run of the survivor of two hosts

Two models that tested [the holding back of news](a-cut-off-host-announced-what-it-could-lose.md) killed one of two hosts, and then broke a promise on the other. The run went on for ever. No release has this.

The stop was given where a break is shown, and that now waited for a backup. A stop confirms nothing, so it is now given once a break is known. The news still waits.

The test is `test_fail_fast_ends_the_run_of_a_host_without_a_backup`.
