# Hosts that were replaced in turn lost most of the run

A model that tested failing hosts found it. Three hosts were replaced one at a time. Each said "all is saved", and a run of ten minutes lost 73% of its rounds.

A replacement copied one segment with each synced write. A host that left waited 4 s for that, and then said the same words whether it was done or not.

One read now brings up to 1,024 segments or 2 MiB, and the writes that wait share a sync. A host that leaves says "all is saved" only if two others have each log that it kept, and a majority of the voters stays. Until then it stays, for as long as a neighbor's copying gets further. A late host says when it has caught up.
My first form counted only the copies. The simulation then lost the next host between a replacement's `Join` and the change of voters, and got no verdict in 5 of 20 seeds.
My second waited until every log had three copies again. With four hosts or more, any host would then have stayed for a whole copy of its logs.

A host that gets notice during another's catching up can take over 5 s to exit. The tests are `test_a_host_that_leaves_stays_until_the_replacement_before_it_has_its_copies`, `test_a_replacement_copies_a_long_log_with_few_requests`, and the simulation's climate `rolling`.
