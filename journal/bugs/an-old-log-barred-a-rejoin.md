# A plug-in's old log barred a rejoin

A model that tested [the comparison of files](hosts-ran-different-builds-of-a-program.md) ran twice with a policy whose option names its log. In the second run a killed host was refused, and the run ended with 3.

**Cause.** Any named file that was there at the start counted as data.

**Fix.** Once the user's code has started, each host finds the named files that have changed, or that its processes have open for writing. The hosts pool that before round 0, and the run's mark leaves those out.

**Test.** `test_the_log_of_an_earlier_run_bars_no_rejoin`, with the host's own disk and an empty one.

**Cost.** One more meeting at the start, if files are named. Data that somebody edits during the start is compared only at the start. At first, [so was data that the code had open for writing too](a-table-in-sqlite-passed-for-a-log.md).

**Open:** an old log that is first opened in a later round still bars a rejoin. The xfail is that test's case `late`.
Accepting any file that has only grown would mend it, but would let a host rejoin with rows added to a table.
