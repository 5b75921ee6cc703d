# A power loss could take all of a virtual run whose islands were short

It was a known issue that a short run's log was never synced. Reading showed it to be worse: the 2 s were counted for each island, so a long run of many short islands synced nothing at all.

An island's log is now also synced after its first segment and its last. That costs up to two rounds of syncs for each island; sweeps and searches throw their folders away, and do not sync.
A power loss still takes up to the last 2 s of each running island, as the manual says.

The test is `test_an_islands_log_is_synced_however_short_it_is`. No real power loss was tried.
