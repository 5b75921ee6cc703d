# The check of 0.4.1

Models that had written none of the code tested it: three before the last mends, three on those mends, and one on 63d33119. After that commit only [one rule of the judge](bugs/only-an-islands-last-absence-counted.md) changed, which one more model tried in 27 live runs, and the readings that `stealth` imagines.

| check | outcome |
|---|---|
| The first three | 14 bugs. Six were new since 0.4.0. |
| Those on the mends | Each of the three found a regression. Two mends were undone, two were mended again, and three stay with a cost that the known issues list. |
| The last, against the promises | 123 random cases with faults, 50 runs on one machine, 40 with FMUs and snapshots, 55 hangs and failures of plants, and 21 gates. It found three bugs that 0.4.0 has too, and no lost data. One is mended. |
| Not checked by it | 10,000 controllers, a real loss of power, and most promises on tables, pages, tools and installing, which the first three had in part. |
| Earlier formats | 31 folders, 154 scenarios and 36 runs on three hosts with faults. All opened, but two killed runs of 0.1.0, which that release cannot read either. Three from before 0.3.0 are `broken` by today's rules. |
| The manual of 0.4.0 | 41 commands and scripts ran. Those with ssh, `studies` and `make` were left out. |
| Installing | A fresh clone, a wheel and a git URL each ran Tarnvale with status 0. |
| The 157 scripts that showed a bug in 0.4.0 | 148 pass. Seven show open bugs of the controller. Two stop in their set-up: one needs a cut-off host to announce an isolation, and one needs host 0 to win a tie. |
| The 163 scripts of earlier bugs | All pass. One needs 22 idle cores, and ran apart. |

## Leads that were followed later

| lead | outcome |
|---|---|
| Host 0's feed lacks the marks of a late log, and a planned fault if the plant's host never resumes. | [Two open bugs](bugs/host-0s-feed-lacks-late-news.md). |
| `gather` has changed `cpu_us_per_controller_round` by 1 to 3%. | [Mended](bugs/a-killed-controller-took-its-cpu-time-with-it.md). |
| An FMU that hangs as it is terminated holds a virtual run for 600 s. | [That is its limit](bugs/an-fmu-was-never-terminated.md), and the manual now says so. |
| A rig's foreign setpoint that showed for one poll went unrecorded. | No bug. The host notes it, drops that sample, and writes the setpoint again. Only samples that are over 10 rounds old make a measured fault, which one page left out. The test is `test_a_foreign_setpoint_of_one_poll_costs_that_sample_and_is_overwritten`. |
| Under `trust`, the judge and the outside check differed once on `stale`. | The judge kept to the manual. A mark was kept for too long, and a third node had been killed. The outside check looks at kept marks only while all nodes run. A copy that asks that only of the two found the same break in the same round. The check itself is unchanged. |
| `export`'s `carried` is null for joining nodes under `average`. | [An open bug](bugs/export-lacks-what-a-returning-node-sent.md). |

## A second check, of 264efee5

CI refused that commit for [a crash in threads](bugs/two-threads-crashed-the-process.md). Three new models then tested it for an hour, and four more tested the mends.

| check | outcome |
|---|---|
| The three | 21 bugs, of which two were new since 0.4.0. The core had 356 random fleets with 1,603 confirmed injections and 156 stops, and 71 emulated losses of power. |
| The four | Six regressions. Two are mended, and four stay because the old bugs were worse. A last reviewer broke my mends for two of those, so I undid them. They also found four older bugs beside the mends, which are open. |
| The suite on 2 cores | It passes, in six parts, with the oldest libraries. The outside check first needed one line for NumPy 2.0.0. |

Leads that nobody followed:

- The outside check once disputed the share of rounds in which `agreement` was judged.
- A guest's briefly full disk ends the whole run. `explain` called a folder damaged after a host had rejoined without an event.
- Three live runs passed beside a `judge` that was to fail in the last round, and was probably never called.
- The feed told of planned crashes that `events` lacks, apparently of nodes that had been killed.
- `np.seterr(all="raise")` crashes `sweep.run`. TOML dates in options are saved as text.
- The headings `万kW` and `Tsd. kW` are read as kW. Spans in mixed spellings, such as `20-0200` beside `20-02`, are read as offsets, and some offsets with seconds are refused.

## What I would do otherwise

Nearly every late mend needed a second one, and those that guess what a user's code means needed it most: which file is a log, and which draws should be alike. A tester broke each of them within half an hour, with a script that meant the opposite.
