# Every step to upgrade, up to 0.4.1

The [changelog](../CHANGELOG.md) has the steps that most users need. These are all of them, with those for uncommon input, as each release gave them.

## 0.4.1

Upgrade all hosts together, and give `inject` and `stop` from the same version as the run. Start a new folder for a sweep, and export again any data set that you train on.
**`verify` judges a stored run by today's rules, so its verdict can change either way.** Judge again any detector or firmware that 0.4.0 passed.

**Verdicts and figures**

| change | do this |
|---|---|
| A cut, a pause or a restart stops a deadline's clock, and no longer resets it. A mark that is taken back does not end the duty. | Read the [rules](../docs/promise-rules.md) if `caught` or `stale` now breaks. |
| A swing that the controllers cause is no moving load, on your own plant, on a rig, or beside a battery or a relay. | Expect `agreement` to be judged in more rounds. |
| A run is inconclusive if a host's outage took a hijack, or a host that came back went on without rounds that were backed up. A profile's change counts like an event, so a gate fails if it had no plant. | Run it again. |
| On a rig, only the converters' own current registers widen the tolerance of the shares. | Expect a stricter `agreement` beside coarse line registers. |
| `stealth` also tries its false readings on a detector, with the data sheet's noise, so it lies differently under `screening`, `observer`, `trust` and your own. It tells a screening program only small lies, and so it does a detector that raises in a trial which leaves out rounds. Its trials make about four times as many instances of a detector, and each hears up to 6,000 rounds. | Run them again before you compare. Against a slow detector, put the hijack in the scenario instead of injecting it. |
| `isolation_rounds` adds up all rounds in which the neighbor could have acted, from an attack's first burst. A load step that never settled raises the `settling` figures. | Compare them only with runs that this release has judged. A gate on them may now fail. |
| `cpu_us_per_controller_round` includes programs and FMUs. | Raise a gate's bound on it, if need be. |
| On the virtual engine, `slowdown`, `missed_round_fraction` and `late_ms` are null, so a gate on them does not pass. | Run such a gate live. |
| An expectation's `met` is null if the records cannot settle it. The JUnit file skips it, and has an error if no other failed. | Allow for null. |
| On several hosts, only the host with the verdict writes the JUnit file. | Collect it from host 0 or its stand-in. |
| A study's volts and amperes are the greatest of any seed, with the peaks between rounds. Nodes that another seed may reorder are flagged as tied. A sweep's `auc`, and its delays for bursts, differ too. | Run them again before you compare. |
| With a `round_ms` over 10, the default rates of `cooperative` and its defences fall in proportion. They used to collapse. | Run them again. |
| The table `sweep` has a column `checksum`, and `export` refuses a run that no longer matches it. | Run the sweep again. |
| In a thinned run's data set, `sent_sensed_*` is null for a whole island while one node's may date from a thinned round. | Run it without a budget if you need them. |

**Your grid and tables**

| change | do this |
|---|---|
| PV with `mppt` is a source of constant power, so such a scenario gives other rows. | Run it again. |
| Converters at one bus must state the same make, and all or none of them a limit, a battery or `mppt`. | State the key in each row, or give each converter a bus. |
| A `load` event for a whole island leaves `generation_kw` alone, also beside a negative load. | Name the bus to scale its generation. |
| A unit in a data sheet's heading counts without brackets too, as in `capacity_ah` or `droop_ohm`. One that cannot be converted is refused. | Give the column in the unit that the message names. |
| A line's `Inductance (mH/km)` is read, and needs a length unless the line states its own inductance. | Add the length, or list the heading under `ignore`. |
| `on` and `off` under a heading such as `disabled` are refused, as they have two readings. | Write `true` and `false`. |
| `screen` refuses a mark such as -9999 that could be a gap. | List it under `missing`. |
| A scenario cannot name a pipe or a device, or a table that unpacks beyond [its limit](../docs/own-grid.md). | Save the data as a CSV file, or thin it. |

**Your code**

| change | do this |
|---|---|
| Hosts also compare FMUs, programs, the files that options name, and what plug-ins read from folders that options name. | Put the same builds on all hosts. Delete a log that an option names before each run on several hosts. |
| Each FMU runs in a process of its own, which adds about 0.3 ms to a step. Its units are obeyed, and a value that it cannot take is refused. | Declare the setpoints as inputs. Widen an input's `min` and `max` if your runs pass them. |
| A policy hears of a reinstatement by `note_reinstatement`. | Forget there what you held against the neighbor. |
| The warm-up runs no policy of yours. The advised slowdown comes from the real rounds. For a rig without `--slowdown`, one more instance of the policy is first timed in 60 virtual rounds. | Give a rig `--slowdown` if your policy has side effects. |
| A plug-in file that leaves a thread or a socket is loaded by each controller. | Open its log in mode `"a"`, and seed any fit at its top level. |
| A virtual run has one worker if a plug-in's top level opens a file in mode `"w"`. | Use mode `"a"`. |
| A restart after a program was rebuilt, or after a module that it imports or data that a policy keeps open has changed, ends the run with 3. | Leave them alone during a run. |
| A sweep is not resumed if data that its plug-ins read has changed. If such a file is gone, the finished runs are repeated and compared. Each worker reads such a file once more. | Keep a cache in a hidden folder. |
| A sweep refuses a fixed key inside a table that it varies. It used to drop that key. | Put the key into each table. |
| A detector that does not screen now follows others' isolations, and isolates the sender of an authentic malformed datagram. | Judge it again. |

**Live runs and records**

| change | do this |
|---|---|
| On several hosts, an isolation or a break is shown only once a second host has it, on the live page too. A host that is cut off is silent, and its `--fail-fast` waits. | Watch another host's feed. |
| `inject` and `stop` give up on a run that does not answer within 5 s. | Continue the run, and repeat them. |
| A run that loses half of its hosts for good, such as one of two, exits with 3. Host 0 cannot know that the others have not replaced it. | Run `gather`, which gives the verdict, or use three hosts. |
| A host that rejoins awaits the others' injected events, for up to 5 s. On an empty disk it waits a third of `--wait` for a silent backup. | Bring the backup up first. |
| `verify --outside` adds to the saved faults. | To take one back, edit the folder's `outside.toml` and give that. |
| With `--spread`, hosts trace the datagrams between them. The logs of two small runs grew by 29% and 60%. | Allow 32 more bytes a round for each link between hosts. |

## 0.4.0

Upgrade all hosts together, start a new folder for a sweep, and export again any data set that you train on. `verify` judges a stored run by today's rules, so its verdict can change.

**Plug-ins and the API**

| change | do this |
|---|---|
| A class is taken as it is during `run`, and not at `build` or `load`. | Set its globals just before each `run`, or pass them as `control.options`. |
| A plug-in's file imports your modules from disk, and no longer sees them as they are in memory. | Save the change, pass it as an option, or pass the class itself. |
| A class cannot run on Dask, and no other process can run a scenario or resume a sweep that names one. A sweep of a class that is resumed in its own process repeats the finished runs. | Save it in a file, and name it as `FILE.py:Class`. Stored runs still open without it. |
| A live class cannot use a thread pool or a GPU context that your process has started. | Start it in the class's `__init__`, or use a file. |
| A Dask worker that lacks a module of yours, or a file that an option names, ends the sweep. | Put it on the worker at the same path. |
| A sweep waits for Dask workers for as long as the scheduler answers. | Give `--wait 120` for the old limit. |
| The first argument of `build` is called `tables`, as in the manual. | Rename `data=`. |
| `scenario.split` gives each island only the events that touch it. | `scenario.event_numbers` has their indexes in the whole. |
| The attacks are compiled. An attack of yours gets a `TypeError` for a value of the wrong type, and the built-in ones cannot be subclassed or patched. | Subclass `Attack` or `Disguised`, as the manual shows. |

**Live runs**

| change | do this |
|---|---|
| Time waits for slow code only until that has exceeded its rounds by 1 s within 1,000 rounds. Its gaps are then inconclusive. | Give such a policy or program a `--slowdown` at which it fits into a round. |
| Where time waits, `real_time` means within 2 rounds of the wall clock for 99% of the rounds, and `late_ms` includes the lag. A round that a controller's own code overruns counts as missed. | Measure speed with `--slowdown 1`. |
| A plug-in or program that takes over 10 rounds to start no longer stretches its crash. Its island is inconclusive, and a note names it. Where time waits, it first has up to 1 s. | Give a larger `--slowdown`. |
| A rig's slowdown no longer rises during the run. | On a crowded machine, give `--slowdown`. |
| In strict time, steal time and a wait for a core no longer excuse a gap. One of over 10 rounds leaves its island inconclusive. | Leave out `--slowdown`, or give a larger one. |
| `stop` ends a host that is far behind in its own round, so islands can have different lengths. | Read `island_rounds` in `run.json`, or give `--slowdown`. |
| With `--spread`, each host that runs a plant keeps a copy of its whole cell's logs. | Give it more disk. |
| A run is inconclusive if a host that stayed away [left an island untested](../docs/verify.md#a-host-that-stays-away), or if an injected event never began. | Start the host again before the end. |
| Work in a policy's threads and child processes counts as its own, even once their parent has exited. | Give it a `--slowdown`. |
| A host that lacks the end of a log does not say `held` if another host may give a verdict. `run.json` then has `contested`. | Run `gather --hosts`. |
| On several hosts, `inject` fails unless two hosts have synced the event. It says whether the event may still happen. | Inject where a second host answers, or put the event in the scenario. |
| The index that `inject` prints can grow, if an earlier event had not yet reached that host. | Find the event in `scenario.toml` by its `at`, `do` and `nodes`. |

**Verdicts, tables and text that programs read**

| change | do this |
|---|---|
| `range` no longer rests on `minority`. On links that are not robust it rests on `healthy_majority`. | Look for that name among its assumptions and excuses. |
| For a folder of 0.3.0 or before, `export` leaves `sent_est_*` null outside a lie, unless the policy sends what it reports. No table has those values. | `sent_est_share.fillna(reported_est_share)` gives the old column. |
| A sweep's `liars` counts nodes, not hijacks, and its `uncaught` includes liars that no honest neighbor could reach. Its figures of harm are empty for a run that ends within start-up. | Allow for nulls. |
| `check` ends with "Every island stays inside..." only if no island lacks a promise for any reason. Two lines of the terminal's verdict have new words. | Read `--json`. |
| In a figure's data, merged rounds are in `voltage_bands` and the like. | Read `low` and `high` there. |
| `run.json` has no `lossy`, and a host's `left` and `ran_until` are null where they were absent. | Read the `arrivals` table for what got through. |
| Most values in the tables are rounded to steps of 2⁻¹⁸ per unit, and `late_ms` to 1/32. [The run folder](../docs/run-folder.md) says which stay exact. | Compare values to within 0.000004. |
| A long table has a file for each island and span of rounds. | Read the folder `NAME.parquet`, as the manual shows, and not one file in it. |
| A figure that was never measured is null, where it was 0: `harm.unsafe_rounds`, `added_unsafe_s`, `excursion`, `uncaught`, `false_isolations`, `false_alarms` and `cpu_us_per_controller_round`. A gate's bound on a null fails. | Allow for nulls, or run past start-up. |
| `isolation_rounds` times a neighbor that was down, paused or cut off from its return. It used to leave it out. | Compare it only with runs that this release has judged. |
| `export` writes `labelled` and the long tables as Parquet alone. | Give `--csv`, or `csv=True`. |
| An island lists at most 300 incidents. | `unlisted_incidents` counts the rest. |
| `gate`, `open_run` and `Run.save` write a report again if their verdict contradicts it. | Copy a report that you want to keep. |
| The bundled `harbour` has batteries, more PV, heavier cables and relays. | An old run's `scenario.toml` has the old site. |

**Your tables**

| if you have | it is now | do this |
|---|---|---|
| a column in joules, `MWac`, `mW`, `hp`, `W/m²` or an unknown symbol, or whose unit stands in another column; amperes with `multiply` and no `unit` | refused | Give the `unit` and `multiply` that the message names. In a grid table, convert the column. |
| `step_s`, and times that fall or cannot be read | refused | Sort the table, or list the heading under `ignore`. |
| clock times beside an unnamed column of dates | refused | Give both headings as `time`, or use `ignore`. |
| a grid table whose `sign`, `p_max_pu` or `g_us_per_km` changes the grid | refused, where the column was dropped | Fold it into the other columns, and list it under `ignore`. |
| a bus table whose `vn_kv` is over 10% from 380 V | refused | Give the island's `volts`. |
| a column named `count`, `quantity`, `qty` or `num_parallel` | refused | Name it as `scaling` or `parallel`, or list it under `ignore`. |
| a closed switch with `z_ohm`, or a load with `const_z_percent` or `const_i_percent` | read with them | Nothing. List the last two under `ignore` to keep the old load. |
| a column named like a converter's, a sensor's or a battery's key, such as `droop`, `capacity_kwh`, `capacitance_mf` or `inductance_uh` | read | List it under `ignore` to keep the old result. |

## 0.3.0

**Results change.** The law's gains now follow from the island, so a seed gives other records than it did, and `verify` may give a stored run another verdict.
Upgrade all hosts together, start a new folder for a sweep, and export again any data set that you train on. Each library now has a lower bound, among them NumPy 2 and PyArrow 19.

These files are now read differently, or refused. Run folders mean what they meant.

| if you have | it is now | do this |
|---|---|---|
| a bus with both a load and `generation_kw`, or a load and a generation profile | read as their sum; `load` events, multiples and `load_factor` scale the load alone | Nothing. If a load profile is already net, take the generation out of the bus table. One that changes sign is refused until you do, or give `drives = "load"`. |
| a column `all` of multiples, and a bus with only `generation_kw` (for `load_factor`, or only a generation profile) | not applied to that bus | Name the bus in a column of its own to scale it. |
| `scaling` beside `load_ohm` | applied to it too | Nothing. |
| a line table with `cables` or `circuits` | refused | Give `parallel = "cables"`, or list it under `ignore`. |
| two columns for a line's resistance or length | read from the one that you name; if you name none, they must agree within 5% | Name the one that counts. |
| pandapower's `switch.csv` beside `line.csv` | refused if it changes the grid | Give `switches = "switch.csv"`, or `switches = ""`. |
| an open switch, and lines that were saved without their index | refused | Save them with it. |
| a row that begins with a spreadsheet's error in another language, such as `#N/D` | refused, and no comment | Write `NaN`. |
| rows that begin with `#` and no space | comments, unless the name is known, all rows begin so, or it is `#1` and no other row begins with a digit | Put a name such as `#T1` between double quotes. |
| a GraphML key's default weight or label, or an edge that is not in service | followed | Nothing. |
| a file of buses, lines or links of over 100,000 rows or 64 MiB | refused | Split it by island. |
| numbers such as `1.200` in a file with tabs or `\|`, or where only times or ignored columns show the decimal mark | refused | Give `decimal`. |
| a time heading with a unit, such as `Time (hours)` | read in that unit, not in seconds | Nothing; `time_unit` still wins. |
| counted times that may be clock times (`0, 100, 200`; `8.30, 8.45`), have an unknown unit (`Half hour`, `time_us`, or any in brackets), or as seconds fill under ten rounds | refused | Give `time_unit` or `time_format`. |
| `time_format = "%H%M"` with times such as `100` | read as 01:00, not 10:00 | Nothing. |
| `08.15` or `08:00-09:00` after a date | refused | Give `time_format`, or keep only the start. |
| dates without a zone that lack the hour in which daylight saving begins | refused | Give `timezone`; `"UTC"` keeps the gap. |
| two profiles whose counted times begin apart | refused | Give both a `start`, or `at = 0`. |
| a profile's heading with a unit, such as `all (%)`, `P (Watts)` or `PowerMW`, and no `unit` | refused, unless `multiply` plainly converts it | Give `unit`, or `multiply = 0.01` for percent. Power as a multiple needs `unit = "scale"`. |
| `step_s`, and a row that is empty, `#N/A` or commented out | a step, so later rows no longer come early | Delete rows that are only spacing. An empty line in a table of one column, a first row of dashes and a row of totals are refused. |
| `step_s`, numbered buses and an index column | read with the right header | Nothing. |
| a gap in one of several summed columns | held for that column alone | Nothing. |
| a glob in `columns` without `/` | matched against bus names | Write `skerry*/*` for islands. |
| an option that the built-in policy lacks | refused if it is given by `--set` or on an island, or if a file names a baseline beside an option that no built-in policy has; otherwise, and in a run's own `scenario.toml`, passed over with a note | Remove it, or name the plug-in that it is for. |
| `step_s`, numbered buses, and a title as wide as the header | refused, unless it is like `Loads, kW` | Begin the title with `#`, or give `columns`. |
| `--set KEY=unset` with an unknown key | refused | Correct the key. |
| loads that only together collapse the grid | refused before the run, as a single one is | Lower them. |
| `step_s`, and a row that repeats a header of numbered buses | refused; with one column, a step with a note | Delete it, or write `1.0` if it is values. |
| pandas' periods as a Parquet table's times | refused, unless `time_unit` is given | Give `step_s`, or save `to_timestamp()`. |
| a named column of a bus's power, and another for it in another unit | read from the named one alone if any row has both | Nothing. |
| a `load` event at a bus that starts at 0 and has a generation profile | not applied to that bus; refused if that bus has a `load_factor` and the event names no other | Use the `load_factor`. |
| `--set control.options.NAME=unset` for an option that the file lacks | refused if the policy is built in and none has it; otherwise noted | Correct the name. |
| a sweep whose program or plug-in writes to an existing file that an option or one word of its command names | ended, as that file changes | Delete it before each start, or name it inside a longer word, as in `--log=FILE`. |
| times without a year, in a `timezone` whose clocks may change among them | refused | Give the dates their year. |
| weekdays without a date, such as `Tue 08:00` | read from Monday to Sunday, not as one day | Nothing. |
| a column that you name `P+`, in a table that has only `P-` | refused | Name the column that is there. |
| a profile's heading such as `Meter 2 kW (avg)`, `L1kW` or `power_w_avg`, and no `unit` | refused, unless a number begins it, as in `5 kW pump` | Give `unit`. |
| a named column of buses or lines whose heading states another unit, as in `load_kw = "P (MW)"`, `"p_mw"` or `length_m = "Length (ft)"` | refused | Use the right key, or convert the column. |
| a profile in kW by default, whose heading says `p.u.` or `%`, and no `unit` | refused, unless `multiply` makes the whole at least 2 kW | Give `unit = "scale"`, or `"kw"`. |
| a profile with `step_s`, and dates such as `28/01` that have no year and lie about a month apart | refused, as they seem to fall | Add the year. |
| options from Python with keys that are no strings, as in `{1: 0.5}` | refused, as the run's folder recorded them as strings | Give strings. |
| `step_s`, and times that fall, or that put two names of `bus_column` in different steps | refused | Sort by time, add the missing row, or leave out `step_s`. |
| a Parquet table with `decimal = ","` | read with that mark in its text, and without it in its numbers | Nothing. |
| a Parquet table with a named, evenly spaced index | read with that column, as its CSV file is | If it is refused as an unknown column, save it without the index. |
| a `load` event at a bus that starts at 0, and has a `load_factor` and a load profile that is never positive | not applied to that bus; refused if it names no other | Use the `load_factor`. |
| two plug-ins in one run that import different files of one name | refused; one got the other's | Rename one, or make them variants of a sweep. |
| code that reads `check --json` | `stages` has the first round, those of events and those with an extreme; `stability.radius` is measured, not an eigenvalue; `policy` and `rehearsal` are new; `neighbors`, `minority`, `size` and `span` have the verdict's words | Nothing. |

These changes need a step too.

| change | do this |
|---|---|
| The judge has fewer exceptions, and a promise is `held` only if it was judged in some round. | Run `gridsieve verify DIR`, and update any `[expect]` that relied on the old verdict. |
| A run is inconclusive if over 2 s and four rounds of a host's log are lost, or if it never had its rig for over 10 rounds in a row. | Give `gather` a copy of the missing log, or mend the rig. |
| No command follows a link inside a run folder. | Replace a linked table, `state` or `outside.toml` with a copy, or link to the whole folder. |
| A full store keeps the evidence of reinstated isolations, after its first 4,096 pages. | Let your own readers of stores go on past that page. |
| The hosts' protocol has changed, so an older release's run can be gathered, but not rejoined. | Spell `--hosts` alike on every host, and give a replacement for host 0 the same `--out`. |
| `explain` exits with 1 for every false isolation, and with 3 for a damaged or unfinished run. `stop` exits with 2 if no other host answers. | Adapt scripts that read these statuses. |
| A plug-in attack's message is isolated if it lacks the true one's `gate` and `gate_stamp`. | Copy them. |
| A subclass of `Average` or `Threshold` that screens with the stock rule is refused. | Give it a rule of its own. |
| `check` exits with 2 for a program that is not built. | Build it first. |
| A bound on `findings.PROMISE.violations` or `excused` fails once that list is full. | Bound `violation_count` or `excused_count`. |
| A slow rig gets a slowdown that suits it, and no longer runs in real time. | Give `--slowdown` to choose your own. |
| `study` counts amperes over the rating whatever `limits.share` is, and has the new `advice` value `close`. `stealth` tries its lies on your detector. | Repeat such studies and measurements. |
| A live run calls your `progress` object from another thread. | Make it safe for that. |

## 0.2.0

**Results change.** `screened` has a new law, and `fuzz` draws wider scenarios, so a seed gives other records than it did.
`verify` is stricter, so a stored run that held can now be `broken`: 16 of 298 fuzzed runs were. `safe` is now always judged,
loads no longer switch `agreement` off, and nobody may trust a liar that more than `f` others have isolated.

| if you | then |
|---|---|
| use pandas, Matplotlib or SciPy | Install them yourself. `gridsieve[notebook]` has pandas, for `Run.frame`; its `plot` needs Matplotlib. |
| want figures as files | Install `gridsieve[figures]`. Without it, a sweep writes only `figures/index.html`. |
| read `summary.json` | Read `rounds_run` for a run that stopped early: `rounds` is the planned length. `harm` covers every bus. `assumptions_left` has lost `steady_state`, `disk`, `unlinked`, `plant` and the key `nodes`. |
| read a run's tables | Read `claims` with `pyarrow.parquet.read_table`, as it is now a folder. Profiles have no rows in `events` or `Scenario.events`; read `Scenario.series`. |
| copy a scenario that gridsieve wrote | Keep any `profile-*.parquet` beside it. |
| load your own tables | List a `status`, `parallel` or `weight` column under `ignore`, or it now counts. An ambiguous table is refused, with the key to add. Leave a load's cell empty where it held `n/a`, which is now refused. |
| override by number | Write `buses[1]`. `buses.1` is now the bus named 1, if there is one. |
| have a policy plug-in | Read `own.board` in place of `own.tally`. Use a neighbor's estimates only if it is `usable`: a `WITHHELD` message no longer has zeros there. Correct any option of a baseline that is misspelled or is not a number, as it is now refused. |
| have an attack plug-in | Replace `attacks.ballots.Ballots` by `attacks.readings.Signer`, and `packet.echoes()` and `gate.may_send` by `disguise.Gates`. |
| keep a plug-in's results in a global | Write them to a file, or give them to `own.record`. Virtual runs now use worker processes too. |
| set attacks' options | Nothing. `stealth`'s `census` is read as `readings`, and `cover` and `pace` are ignored. A `replay` with `plays = "message"` is no longer isolated. |
| run on several machines | Upgrade all hosts together, and open TCP `--port` between all of them. Remove their `host-K` folders yourself. End parts that outlast host 0 with `gridsieve stop`. |
| sweep | Start a new folder, as an old one cannot be extended. Start a Dask scheduler before the sweep. |
| go by exit statuses | An unmet `[expect]` gives 4, and a break gives 1 even if expected; `gridsieve gate DIR` passes that. Expect 3 from `report`, `export` and `explain` on a damaged folder, and from `explain` on a run that is still going. |

Some figures have changed their meaning. `cpu_seconds` leaves out writing the tables, and `export` leaves out rounds that never ran.
`check`'s voltage margin and a sweep's `voltage_deviation` cover every bus. With `--outside`, a `power_loss` with slack counts as a pause.
