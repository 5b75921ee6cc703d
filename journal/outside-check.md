# The outside check, for format 2

The controller, the judge, the records and the live engine were rebuilt together, so a mistake that
they shared would pass all of their tests. `tests/outside` was rewritten from the promises before the
new judge was read. It imports nothing of the package.

## What is promised, and what is checked

| promise | read from | checked |
|---|---|---|
| The run is its scenario | plant, events | Currents add up under profiles, limits, trips and open lines. Sensors keep to their data sheet or their fault. Nobody hears over a cut. |
| `range`, `agreement` | rounds, plant, buses | Every clause and exception, with a load flow of its own for `weak_lines`. |
| `hold`, `stale` | rounds, verdicts | Deadlines, still setpoints and converters, no honest node isolated or blamed. |
| `durable` | the same, and the stores' bytes | Each row against the next, across any number of crashes. Signatures and evidence on disk. |
| `caught` | verdicts, lies, left_out | Plain lies, forgeries, sensors, the island-wide clause, no isolation for readings. |
| `safe` | plant, buses | The verdict, each incident, and that none lacks a cause. |
| The summary is true | all | Exit status, digests, and most figures between a least and a most. |
| A live node is a process | the system | One socket each. Signals. What the terminal showed is on disk after SIGKILL. |

The judge demands more in three places: of a neighbor that connects after the first lie, of a
forgery shorter than 50 rounds, and of the time that a reinstatement takes. There the check reports
a disagreement, as in 10 of 180 runs of the baselines. Two of those also differ in a count of false
isolations or alarms beside a reinstatement, which was not traced. The two also differ on `judged` where an
event was due on a lost host: the judge assumes that it may have happened, and ends the quiet.

## Random scenarios in place of 1,324 written ones

The old check kept most of its scenarios behind an environment variable, where nobody ran them.
Now about 70 written and 24 random ones always run, and a campaign draws more.

The old list was run once more first, at `e925b13`, on two islands each; ten that name a third did not
run. That was worth more than expected. 620 random runs found one miss of the controller, with a full
disk. The old list found six kinds, five of which held at `199df50`. All needed an extreme that the
generator does not draw: `f = 3`, a droop of 0.01, ten times the noise, one converter of fifty times the
rating. They are now written scenarios. After the changes below, seeds 10000 to 10299 (virtual) and
11000 to 11039 (live) had no finding.

## What it found in the rest

| finding | change |
|---|---|
| Estimates in `sensor_fault` were NaN, not null. | Null. |
| A `drive` under another hijack had no `first_lie`, and the run was inconclusive. | It is the event's round. |
| The judge wanted a forger left out after its reinstatement. | The duty ends there. |
| A silent node that liars had named stayed `suspect`. | Mended in the controller. |
| Two verdicts on one neighbor in one round. | The last is kept, and any isolation. |
| A live Tarnvale was `held` with a gap of 12 rounds at its start. The judge allowed 30 after any start. | It allows 10. |

That gap came at a load of 60 on 32 cores, at a first slowdown of 1.6. Such a run now starts at 5 or
more: three starts at loads of 37 to 50 missed no round. That is slower for about 1,000 rounds, and
too few runs to give a rate.

## Wrong guesses

The check itself raised five false alarms. It expected a liar to be isolated after its reinstatement,
and a reinstated node to keep what its malware had signed. It counted hijacks as liars, took a slow
sync of 6 rounds for a fault, and took a command that arrived after a partition for a move.

## As strict as the judge

It had timed only unbroken deadlines on a sound disk, given `range` a flat grace, and excused a slow disk for a whole write after its end. It now keeps the manual's bounds, and reads from the rows when that write landed.

| runs | disagreements with the judge |
|---|---|
| 832 stored ones, fuzzed and its own, and 300 that leave the assumptions and return | None on a promise. Its checks of the plant did not know long lags or sensor steps, and it let every spike end the quiet. The judge counted rounds with no node running as judged. |
| 800 fresh ones from seed 24400000 | None. Both call one `broken`, for a share beside a full disk. |
| 100 with each baseline, and 40 live | None. |

## The load scripts, with time by cell and a judge that runs along

A tester who wrote none of the code ran two load scripts that have checkers of their own: 469 runs on one machine and 385 on loopback hosts, over ten commits from 66d26200 to 4bb7447f. 71 and 50 of them were on the last.
They had 2,682 confirmed events and 454 replaced disks. None gave a false verdict or lost a confirmed event, and each verdict equalled `verify`'s.

Directed trials found four bugs that the random runs did not: [a confirmed event that never began](bugs/a-stop-beside-an-event-made-hosts-lost.md), [an isolation that was announced and lost](bugs/an-announced-isolation-was-lost-with-its-host.md),
[a slow sync that skipped rounds hid](bugs/skipped-rounds-hid-a-slow-sync.md), and a stand-in for host 0 that gave a verdict with only half of the hosts.

Of the 165 scripts that reproduce older bugs, 147 passed as they are at 41335778. None of the other 18 showed its bug:

| scripts | why it no longer applies as written |
|---|---|
| 12 on users' tables, and compare-amperes-not-greatest | They read a long table as CSV, which `export` now writes only with `--csv`. They pass with that. |
| durable-breaks-at-chunk-seam | It does not allow for [the rounding of the records](small-records.md), and passes once it does. |
| caught-breaks-at-a-chunk-seam-again | Its four violations are true, and the same at each of four sizes of chunk. |
| sweep-with-class-cannot-resume | [Resuming a class's sweep in another process is now refused](a-class-means-a-fork.md). |
| explain-cries-tampering | It was starved on busy cores, and passes on quiet ones. |
| storm-on-loopback-hosts | It needs 22 cores, and was not run. |

## The check of 0.4.0

A tester who wrote none of the code listed the promises afresh. The load scripts record each `inject` and `stop` with its answer, the terminals and the exit statuses, and on several hosts every feed.
Meanwhile controllers are killed, stopped and given slow disks, and two to four loopback hosts are killed, wiped, frozen and cut off. All of that shares three cores.

| promised | checked against the record |
|---|---|
| The seven promises | The verdict, and a checker that shares no code with the judge. No honest node is isolated. |
| A confirmed event outlasts a disk | It is in `scenario.toml`, also a stand-in's, and hit its nodes if they ran. There are no more events than were confirmed or left open. |
| `stop` ends the run | All hosts exit, and a confirmed event has begun or is named. |
| A host rejoins on any disk | Its rows go on, none is repeated, and `durable` holds. |
| Backups | A wiped host's rows are in the tables, or the verdict names them. `gather` gives the same tables from the parts, and on each host. |
| A stand-in for host 0 | Exactly one gives a verdict if over half of the hosts answer, and else none. |
| Feeds | Each isolation that was told is in `verdicts`. Host 0 tells of each whose host ran on. The last `verdict` line is the summary's. |
| Exit statuses | They follow the summary, and no command ends in a traceback. |
| `verify` gives the live verdict | Every key of the summary, also after `--no-tables`. |
| A budget of disk | With a tiny one, `verify` gives the same status, promises and liars. These runs are short and eventful, so they do not show that a budget is kept. |
| Old folders open | Only by the older bugs' scripts and the test suite. |

| commit | runs on one machine | on hosts | of those, `--spread` that waits | confirmed events | wiped disks | inconclusive, on hosts |
|---|---|---|---|---|---|---|
| 1d8676b3 | 62 | 56 | 0 | 161 | 60 | 5 |
| 7fb1a473 | 56 | 38 | 0 | 121 | 52 | 2 |
| c8601e07 | 37 | 45 | 20 | 147 | 61 | 6 |
| 72034954 | 17 | 43 | 20 | 161 | 50 | 4 |
| 9219bc1b | 17 | 16 | 8 | 55 | 16 | 0 |
| 9f66051d | 27 | 26 | 13 | 69 | 27 | 3 |
| e116b2b8 | 159 | 84 | 36 | 259 | 83 | 11 |
| 9ae4b502 | 59 | 36 | 15 | 102 | 40 | 1 |

No run was `broken` or lost a confirmed event, and each verdict equalled `verify`'s. The inconclusive runs on hosts name an outage, rows lost with both copies, or once a rejoin without an event.
At 9ae4b502, the release's code, live Tarnvale and `gauntlet` held all seven promises on eight shared cores, at slowdowns of 1.6 and 1.9, with no false alarm.
Six of its strict runs on one machine lacked a core, and were inconclusive. Its parent b2ada155 failed at each live crash or pause, for a missing import; those 70 runs are not in the table.

| found | outcome |
|---|---|
| A tap excused a policy that blamed a silent neighbor, which gave a false `held`. | Mended. The rule for tapped links in `agreement` was right: five planted marks beside it stay `broken`. |
| Ctrl-C while one plant process stalled gave a false `broken` of `durable`. | Mended. |
| `attack` lost its search if the attack to be kept was a man in the middle. | Mended. |
| A way that lost 95% of its datagrams held a cell to about two rounds a second. | Mended. |
| No host stood in for host 0, after one had left and rejoined. | Mended. |
| `gather --hosts` on host 1 printed its verdict, and then failed with status 3 for a missing draft in `records/`. | Open. It was seen once, and a second `gather` worked. |
| Just after a partition, `stop` printed round 1,700, but host 0 was behind and the verdict ends at 1,586. | Open. It was seen once. |
| On starved cores in strict time, with a crash every 20 rounds, `caught` was `broken` seven rounds before that node's rows broke off. | Not traced. It was seen once at 9219bc1b, and not in ten more runs. |

Where time waits, an injected event now begins up to 60 rounds ahead. The older checker allows 52, and so objects to about a fifth of those runs.
Twice the judge counted a little less of a run as judged for `agreement` than the second checker. Delay between hosts was tried only by one older script, as the kernel had no `netem`.

Of the 165 scripts for older bugs, 142 passed at 9ae4b502 on cores that were shared with the test suite. Six more, all in strict time, were inconclusive there, and passed at a second try.
Fourteen pass with the changes in the section above, and two do not apply for the reasons given there. The one that needs 22 cores was not run.
