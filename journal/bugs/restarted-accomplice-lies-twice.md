# After one liar was reinstated, a restarted accomplice ran its attack twice

A model that tested live runs found it. The restarted node began the file's hijack with its first end, dropped the shortened copy as over, and began the hijack's continuation too.

A later copy of an event now moves the end of the first. The test is `test_a_restart_reads_all_orders_as_they_stand`.
