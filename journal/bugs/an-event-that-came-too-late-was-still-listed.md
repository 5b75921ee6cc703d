# An event that came too late everywhere was still listed

Models that tested `inject` found two forms. On several hosts, an event of which `inject` said "It will not happen" stayed in `scenario.toml` and the feed, so a repeat of the run had it. On one machine it did so if the sync of its withdrawal failed, or the run was killed meanwhile.

**Cause.** Only a lone host withdrew an event, and only in the file whose sync was stuck.

**Mend.** The host that took the order waits for the answer of each host that is to act. If the event was over on all of them, it logs a withdrawal. A host that alone was to act tells no fault for an event that was over when it came.

**What failed.** My first form believed that withdrawal outright. But a plant that was frozen steps through the rounds that it owes, and may still meet the event. The gathering keeps an event that a worker of a late host read in time.
A model that tested the mend found two slips. With `--spread`, workers of hosts that were not to act kept the event listed. And `inject` still counted it in the numbers of later events, so hosts now pass withdrawals on.

**What stays.** If `inject` gave up before all had answered, it has said that the event may happen, and that stays listed with its measured fault. `test_nor_is_one_of_which_inject_had_said_that_it_may_still_happen` is expected to fail.
`test_the_feed_lacks_an_event_that_another_host_had_too_late` shows the same for the feed.
The gathering could leave out each event that was over on all of its hosts. That was weighed, and not built: it would also drop one that `inject` had confirmed beside a silent host, and would shift the indexes that `inject` has printed since.

**Tests.** `test_an_event_that_was_over_when_each_of_two_hosts_had_it_is_not_listed` and `test_an_event_is_withdrawn_if_it_was_over_on_each_host_that_was_to_act`.
