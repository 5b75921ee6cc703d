# A plain `kill` of one controller ended the whole run

A model that tested live runs found it. Only SIGKILL counted as a measured fault, though the manual says `kill`.

SIGTERM now counts too. Any other end is still the simulator's failure. The test is `test_a_plain_kill_is_a_measured_fault`.
