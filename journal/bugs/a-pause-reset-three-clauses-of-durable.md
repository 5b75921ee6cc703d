# A brief pause now and then hid three breaks of `durable`

The table of faulty controllers had rows for only 13 clauses. I added 24 rows, and four of their cells were wrong. Three had no violation at all.

| the controller | beside | cause |
|---|---|---|
| never commits | a pause of 3 rounds in each 41 | A round in which the node did not run counted as a commit. |
| commits another value than its setpoint | the same, or a restart in each 130 rounds | A commit was checked only after 200 rounds without a gap. |
| keeps an isolation against an order | a pause of 3 rounds in each 43 | The deadline was a streak of rounds that the node ran. Only `caught` broke, much later. |

In strict time a live node skips rounds with no fault, which switched the last two off in the same way.

**Fix.** Both deadlines add up the rounds in which the node ran. A commit is checked unless it is in a first row, or may hold a setpoint from before the window. That takes a slow disk, a measured fault, or over 100 rounds without a row.
Of 700 fuzzed runs, 356 have a pause or a tap, and none of their counts of violations changed.

**Tests.** The rows `stops committing`, `commits another` and `ignores an order` of `tests/judge/test_flaws_beside_nuisances.py`.

My first rows put the flaw in a node that no nuisance hit, and so hid all this. A node that only dropped the operator's order broke nothing, since its neighbors passed the order on.
