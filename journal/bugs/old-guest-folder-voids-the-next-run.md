# A part left from an earlier run, in which the machine had another index, voided the next run

A model that tested the hosts found it. The run went to its end, and then gave status 2 for "a log of another run".

Only host K set an old `host-K` aside. Now each host, once it knows its run, sets aside every part of another run in its `--out`.

The test is `test_the_part_of_an_earlier_run_with_another_order_of_hosts_is_set_aside`. It costs nothing.
