# `gather NEW PART...` refused the hosts' own `--out` folders

A model that tested the hosts found it. The check of the arguments looked in `PART/records`, and the gathering also in `PART/host-*/records`.

One function now finds the sources for both. It also takes the `earlier-…` folders that are of the same run. The find's other half is [the repeat after Ctrl-C](gather-elsewhere-cannot-be-repeated.md).

The test is `test_a_new_folder_takes_the_hosts_own_out_folders`.
