# A host that rejoined after its last round took no `stop`

A model that tested 0.4.0 restarted host 0 as its rounds ended, while another cell was far behind. `stop` there said that no run was going on. The start returned before it listened for orders.

Such a host now listens, and counts as past its last round. Host 0 also follows the slow cells as it does after its own rounds, so Ctrl-C there stops them.

The test is `test_a_host_that_rejoins_after_its_last_round_passes_a_stop_on`.
