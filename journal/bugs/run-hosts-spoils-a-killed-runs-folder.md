# `run --hosts` overwrote the folder of a killed run on one machine

A model that tested the hosts found it. Any folder with `records/` and no verdict passed for a run to rejoin. With no `part.json` in it, host 0 then began a new run there.

A host whose folder holds anything of a run now takes part in that run or in none, and the run must be one of these hosts.

The test is `test_hosts_leave_the_folder_of_a_killed_run_on_one_machine_alone`. It costs nothing.
