# What each release mended

The [changelog](../CHANGELOG.md) sums these up, and has the steps to upgrade. [bugs/](bugs/README.md) has the causes.

## 0.5.0

- Loss and delay within one machine are measured, and no longer laid to the controllers. A host that loses its address ends no run, and one that wakes from a suspend dates no isolation before its lie. Host 0's feed has the news of a late log.
- A call from Python harms nothing that your other threads hold, and no longer hangs on them, unless it has a class.
- A sweep outlasts the end of a batch job of Dask workers. It gives exact intervals for misses, and no varied table wipes a varied key.
- The advised `--slowdown` covers a detector's work on every message, even if the run that measured it missed many. A verdict of real time says that it cannot see work that your code leaves to other programs. A failed script is named with its interpreter.
- A host that gets SIGTERM hands over its log even after its last round, and its replacement gets its stores, with their isolations.
- On NFS, Lustre or GPFS, `gather` on another node is refused while the run goes on, and harms no store where no lock holds. A part that a signal kills is named, and is not taken for a failure of `ssh`.
- A `stop` after a suspend takes back no round, and one that a host missed hides no break. A late reinstatement does not break `range`. A stopped monitor ends the run, and Ctrl-C after the verdict leaves its status.
- The verdict's words are plainer, and its keys are the same.
- `spoof` is off by whole steps of a sensor that reads in steps. The verdict says if a detector caught `stealth` only after the rounds for which its lie was fitted.
- A setpoint that returned to an earlier value no longer breaks `durable`. A ringing plant of your own, a node that is mostly paused and a slow disk no longer hide a flaw.
- A lie that a folder of 0.3.0 may have lost is inconclusive, and the verdict says when the records' rounding decides it.
- An attack that only withholds messages gets a verdict. `export` gives the readings that a faulty node really sent, the estimates of a node that is joining, and the line currents as a battery runs out. `screen` allows for the lines' currents after a load step, and for a converter's lag in a slow log.
- The report and the live page show the verdict's extremes within a round, and say which rounds their figures lack. The verdict, the report and `compare` give the greatest share of hijacked converters too. The report has a chart of the batteries' charge.
- The live page follows host 0 even if a guest on its machine starts sooner. It shows the proof of an isolation on any host, keeps a broken promise on its tile, and draws no hijack that never began.
- Commands work where control groups are missing or empty, and on a file system that states no size.

## 0.4.1

**Lost data and security**

- `export` of a stranger's sweep could read and write outside its folder. A small table or run folder, a device or a pipe could take all memory or time.
- `stop` could take back rounds that had run, with their breaks. A host that was cut off announced isolations that it could lose. A replaced host voted twice, so a run could be both `held` and `broken`.
- `gather`, `verify` and `report` overwrote the only verdict, report or outside faults of a thinned or damaged run. The old ones are now [kept](../docs/run-folder.md#earlier-verdicts-and-reports).
- `gather` could delete other islands' tables, prefer a damaged copy, ignore a late host's log, or exit with 0 without its tables.
- `--junit` could replace a file of its own run.
- `inject` confirmed events whose rounds were over, or that the host at a link's far end never carried out.
- A rejoin or a replacement could erase backed-up rounds with their breaks, or refill batteries, and the run was `held`. A rejoin missed confirmed events, and set your own plant back by up to 0.1 s.
- `gather` sealed an altered store beside a damaged manifest, and left outside faults behind when it made a new folder.
- A forged checkpoint could alter the judge's own classes.
- The live page showed breaks that were then lost with a disk. A log that a plug-in's top level opens lost its last lines, or all.

**Wrong verdicts and gates**

- Faulty controllers passed if they latched or withdrew a mark beside brief cuts, made the grid swing, believed a forgery until it came true, or missed a sensor fault that swung.
- `--disk-budget`, `--no-tables` and `--island` could change a promise's word.
- A run gave 0 although its plant had been frozen long before a `stop`, or it was killed after a host had once left by Ctrl-C.
- Sound runs were `broken` after a restart or a rejoin, on hosts whose plant was away, behind a cut that spared the heartbeats, or by a running judge that differed from `verify`.
- Gates passed although events had not run, an FMU had missed one or run another island's model, hosts had different builds, or a program's last answer was wrong or followed by a crash. Another host could replace a failed JUnit file with a green one.
- Sound firmware and policies were blamed for made-up samples, old marks, or lies and news that they were never shown.
- Any rule of your own, and any detector with a long warm-up, seemed to catch `stealth`. An attack that only falsified its sample had told no lie.
- Runs passed although an outage had taken a hijack or a profile's peak, an attack had commanded NaN, or one node's code was slow in strict time. A rig's coarse line register let unequal shares pass.
- Sound runs were `broken` by delay or loss at one port, by a plant that started afresh, or by a true isolation beside a replaced host. A gate failed on an energy of 0.
- `range` did not judge a node whose sensor was just mended. A swell could get the cause `overload`, and a stopped controller's disk was listed as slow.
- A restart ran code that had been edited meanwhile. Hosts and sweeps did not compare modules that `importlib` loads. A sweep lost `random.seed`, gave all runs the same draws from NumPy, and hung on a plug-in's lock.
- Hosts with different data in a named folder gave one verdict, also under `~`, and a resumed sweep mixed two versions of a plug-in's data, also on Dask.
- A host 0 that was cut off with just half of the hosts said `held` beside its replacement's `broken`. A host that restarted after its last round could vote twice.
- An island that was lost for good passed as tested if it had returned briefly after a long absence.
- A lost store passed for kept after a start that wrote nothing, which broke `durable`.
- A `stop` on a host that had been suspended took back rounds that other hosts had run. A controller that was killed from outside took its CPU time out of the verdict.
- A sweep labelled runs with a varied value that a varied table had wiped. A resumed one mixed results if its project had moved, or a file of its plug-in was gone.
- Sound runs were `broken` as a long cut healed under `--spread`, or when a reinstated node reported a sample from just before its reinstatement.
- A machine that had been replaced still voted. A hang passed as `held` if a kill or a host's failure came within 20 rounds, or if it was in the store's code. A hole in a log excused a false isolation.
- A brief pause or a restart now and then hid a controller that never commits, commits another value, or ignores a reinstatement. The excuses `mended_readings` and `healthy_majority`, and that for a tapped link, were wider than is forced.
- A screening program seemed to catch `stealth`, and so did a detector that reads `usable` or a message's quotes. The example `screening.c` steered by its own broken sensor.
- A profile with spans such as `06:00-22:00` and `22:00-06:00` lost its day rows.
- A little real delay on a link that was slow already gave a false `broken`.

**The plant and the controller**

These mend particular cases. The controller fails in [as many random scenarios](../docs/fuzz.md#results) as before.

- PV gave more than it had, and with dynamics drove a grid to kilovolts. A rectifier beside a battery became part of it.
- `range` broke on robust links if the healthy nodes lay along a slow path. Slander could fill an honest store, or delay a wiped node's isolations. A tiny converter on a heavy feeder called itself `faulty`.
- With dynamics, a converter that left a limit steered by a broken sensor.
- A noisy ammeter was marked late at a small droop. One liar could add a false full disk's lean of the mean to that of a false voltage.
- A lying majority overloads honest converters far less often, as a converter sheds load on its neighbors' word only as fast as they can follow. A swell far from the free converters ends sooner.
- Healthy nodes were `faulty` on a named liar's word, after a far end's repair, or under a light hum. Broken ones were `trusted` after a reinstatement or a long pause.
- A hidden drift was forgotten at a pause or a restart. A dead ammeter with coarse steps was marked late at a light load.
- `range` broke after a sensor beside a liar was mended. Voltage estimates parted with coarse voltmeters, and true shares beside a plant that ran only now and then.

**Live runs without a verdict**

- A slow start failed its roll call, periodic crashes gave no verdict, and the advised `ulimit -u` was too low.
- A stalled reader of the feed, a stopped judge or a suspended run made commands hang. On busy cores the judge starved.
- A refused run or a replacement with a small disk harmed the run that was going on. A host that came back could miss its rounds or `stop`, or hang the run.
- Two threads that read a process's first scenarios at once could crash it. gridsieve now needs msgspec 0.23, which pip installs with it. On Python 3.11, a sweep or a live run could hang while another thread was judging.
- A host that rejoined just as `stop` was given ran on after the confirmed end. With `--spread`, a plant that hung was laid to the monitor. `--timeout` did not end the wait for a feed's reader.
- A pause while a node opened its store was called a hang. A live `crash` let a program shut down in order.
- A stopped run could end in another round than `stop` had printed. Beside a lost host, breaks were shown about 1,000 rounds later.
- Each burst of a periodic event cost each controller memory, and slowed its restart. A replacement lost its vote at a restart.

**Tools and pages**

- `study`, `compare` and the charts ignored the peaks between rounds. `check` gave an all-clear that its own run denied. `explain` told of lies that were never told. The data set's nulls gave its label away.
- `screen` accused healthy converters, or cleared frozen ones, depending on a log's digits, rates and gaps.
- The live page lifted isolations that still stood. Pages left out runs, variants and incidents in silence. The feed and the metrics dropped faults, and host 0's feed the marks of a host that restarted.
- `compare` and `export` gave wrong figures for a thinned run. `screen` did not list a line that it had not checked.
- `export`'s `carried` added a man in the middle twice on a liar's link, and two of them in the wrong order.
- The page's Inject did not name the hosts that were silent. In the metrics, a mark that was told late replaced a newer one.
- The report counted only the listed incidents that break `safe`, and did not name a battery that ran empty.
- A profile's `06:00-07:00` was read as an offset from UTC, and "thousand kW", `kW·10³` or `x0.5 kW` as kW. `village (kW)`, `1:00 p.m.` and `8h00` were refused.

## 0.4.0

- A replaced host 0 could displace a confirmed event, and an event that one host had confirmed alone was lost with its disk.
- A run was `held` although a sleeping policy had filled its own socket, a Dask worker lacked a data file, or a rig was gone to the end. A gate counted events that met no plant, and a crash or the run's end hid a program's hang, or a policy's long one.
- `caught` depended on how the judge divided a run, and was `broken` when the network between hosts lost a lie, or when skipped rounds hid a slow sync.
- An isolation could be announced, and then lost with its host. It is now announced once a second host has its record, or after 2 s.
- A load step marked healthy converters `faulty` on a rig. A `spoof` could be isolated as a replay, and a healthy node or meter could call itself `faulty` beside a liar.
- A reinstated meter's broken voltmeter was marked late. A healthy meter could call itself `faulty` long after a liar had hidden a brief move of its bus.
- A node that was cut off just as a broken majority was mended could break `range`. One that trusts no neighbor now reports estimates only within its own recent samples.
- Voltage estimates part less often while liars are being isolated.
- A holding node on a full disk reported an older `committed` than its store had.
- A stall of up to 10 rounds made healthy nodes mark each other `stale` and hold. On a slow link in strict time, it [still can](../docs/known-issues.md#live-runs-and-rigs).
- With sensors that read in steps, a mended sensor and a new liar, or another converter's steps, moved an estimate outside `range`. After broken sensors took an island outside the assumptions, `range` asked for more than any controller can do; see `mended_readings` in [the promises](../docs/promises.md).
- `durable` could be `broken` if every disk that had an injected `reinstate` was lost. The run is now inconclusive.
- `export` gave the reported estimates as the sent ones. A grid that never settled had a settling time of 0, and `study` counted kWh in the run's seconds, not the profile's.
- A class could run live with other globals than it had in the notebook. A class now runs in a fork of your process, so nothing is copied.
- Parquet text of some Arrow types lost its decimal mark, and Unix times in nanoseconds were taken for milliseconds.
- Long reports drew an effect before its cause and lost a liar's line. The pages ignored measured faults, drew unknown verdicts as trusted, and counted liars differently from the terminal. `verify` now writes a report again if it contradicts the verdict.
- `check` gave an all-clear for an island in pieces.
- One store that was set back gave `disk=old` for its whole host. A replaced host behind NAT was never told, and a late replacement for host 0 began a new run.
- `--spread` with fewer islands than hosts put each island on all of them.
- Live runs and sweeps work without /proc/self/schedstat, `SO_MEMINFO`, /dev/shm or file locks, and under a huge limit on open files.

## 0.3.0

### Run folders

- `gather` no longer damages a saved run. It checks all that it is given before it writes, builds a draft and moves that in, and can be killed and repeated in every form. Tables never give way to logs that lack one of their segments or give fewer rows. A lost or altered store stays named until a log or a backup PART gives it back, and a damaged manifest is made anew if there are logs.
- `gather` refuses by name a folder, log or store of another run, and a PART that has stores but no log. It takes the hosts' `--out` folders and their `earlier-…` folders as PARTs, and hosts that share a folder gather it in turn. Of two copies of a store, the later stands.
- A run ends at a `stop` that host 0 obeyed, or more hosts obeyed than went on, unless its tables already have later rounds or an injected event began later. `run.json` gives `ran_until` for a host that missed the stop. What a host that missed the order did later stays in `records/`. After any other `stop`, its hosts count as having left.
- `run.json` has `mark`, `segments`, `gone` and each host's `final` and `left`. The format is still 2. `complete` is now false, and `records/` is kept, if any host restarted or left early.
- If more than the last 2 s and four rounds of a host's log are lost for good, the verdict names the rounds and is inconclusive (status 3; it could be 0). Upgrade step: give `gather` a copy of the missing log. Shorter losses are named in `notes`.
- A kill, a lost host, a host that left and rejoined, or a backup taken in mid-run no longer makes `durable` `broken`, or `explain` report tampering. Nor does a slow write across round 1,024.
- `explain` exits with 1 for every false isolation, under any policy (it gave 0 for `threshold`), and with 3, not 1 or 2, for a damaged table or scenario, for a sound run that is still going, and when a killed run's or lost host's stores in the folder do not hold a reported isolation.
- No command follows a link inside a run folder, or reads a file outside it that a manifest or scenario names. Upgrade step: replace a linked table, `state` or `outside.toml` with a copy, or link to the whole folder. A folder whose name is not UTF-8 is refused with status 2.
- Each island's log of a virtual run is synced at its start and end too. `Thumbs.db` in a table's folder is ignored, an interrupted `export` can be repeated, and `verify --outside` keeps no faults that it could not check.
- A full store keeps the evidence of reinstated isolations. Those records move to pages after the first 4,096, so the file can now grow past 16 MiB; the setpoint's count covers only the first 4,096 pages. Upgrade step: outside code that reads stores must not stop at, or refuse, page 4,096.
- A live run's stores name their run and node, in the upper 32 bits of each sequence number (the store's format is still 1). `gather` and a host that rejoins refuse any other store by name; one in place of a sealed store stays named.
- `explain` no longer fails if the run ends while it reads. Neither it nor `durable` objects to a host that was replaced as the run ended.
- `gather` and `run --hosts` take a folder for a run's only if it has a log or `run.json`. A user's `records/` or `scenario.toml` is no longer removed or overwritten.
- A lost store comes back from any PART or log, and a damaged copy gives way to a sound one. A damaged table or `run.json` is made anew. A lone `earlier-…` part is found.
- A log with a hole no longer makes a sound restart or store `broken`. Rows that are gone for good cast doubt on their island's later failures.
- `explain` exits with 3, and does not say "never isolated", if a neighbor's log and store were lost with its host.
- A restart whose log is lost no longer makes sound stores `broken`, or `explain` report tampering. `run.json` names it under `gone`.
- An injected reinstatement that was lost with host 0 leaves the run inconclusive, not `broken`.
- A host that fails while a node restarts on a slow disk no longer leaves the run inconclusive.
- Stops or freezes of over 10 rounds add up if a controller runs no round between them.
- `gather` no longer calls a sealed store damaged if a crash event has emptied it since.
- `explain` no longer rejects an isolation that was proven again between two lost disks.

### Many machines

- A host joins only its own run. Another secret, version, plug-in, `--hosts` or (for host 0) `--out` is refused with status 2, by name. A new run no longer returns an earlier run's records, ousts a running host 0, or takes the folder of a killed run on one machine.
- Neither a failed rejoin nor a `gather` bars a host from rejoining. A restart on an outdated disk is recorded as `disk=old`, and is no longer `broken`. Nor is a crash event that ends just as its host rejoins.
- A guest that left a run by Ctrl-C or `--timeout` takes part in the next one under a new `--out`, also with `--data`.
- Hosts pass orders on until each has them. A replacement for host 0 no longer gives two events one number.
- A slow disk or a closed port on a backup no longer costs rows, nor does a bad segment hold up the rest of its log. A wiped host fetches its log from every backup, and the log of a host that is away gets a second copy.
- A host that is told to end (Ctrl-C, SIGTERM, `--timeout`) hands its log to host 0. Another host's failure, such as a full disk, is always in `run.json`.
- With `--spread`, the default slowdown leaves a round for the way to a plant. A grid that settles late behind a slow or jittery way makes `agreement` inconclusive, not `broken`, until each controller has had 200 turns. An unsafe grid stays `broken`, and a note names the way.
- `gather --hosts` finds parts that a later run set aside, and copies nothing of another run. Hosts that start together no longer refuse a new folder, and parts left from a run with another order of hosts are set aside.
- Parts started by ssh survive a plug-in's `print` after host 0 has died, and take `inf` and dates in options and `~` in `--remote-python`. An open quote in `--ssh` is refused.
- The hosts' protocol has changed. A run that an older release began can be gathered, but not rejoined. Spell `--hosts` alike on every host, and give a replacement for host 0 the same `--out`.
- `stop` exits with 2 if no other host answers in 3 s (its own host still stops, and tells them later). A guest that is interrupted exits with 3 if host 0 has not taken its log. A roll call that fails leaves no `summary.json`. `inject` is refused for up to `--wait` when host 0 has rejoined and its disk may be old. If two events still get one number, the run is inconclusive, and `run.json` has `unlisted_round`.
- `stop DIR` and `inject DIR` work on a guest that has `--data`.
- A host's disk is called old by its stores alone, however young the snapshot and whatever `gather` fetched since. The stores of a host that ran on after it was replaced are never taken.
- A launcher on many machines no longer grows each time that a log is copied.
- `inject` and `stop` wait until the order is synced and another host has it. A refused connection no longer confirms a `stop`, so it exits with 2 on the last host that runs, and ends it all the same.
- A replacement may have a new address, if its name in `--hosts` already leads there on the other hosts. Neither a damaged `part.json` or `run.json` nor an earlier verdict bars a rejoin.
- A host that rejoins reads the injected events before its first round. One without room for the rest of its log is refused, and the run goes on.
- A part that ssh started is started again after SIGTERM in an open-ended run too. `gather --hosts` no longer turns a lost host into a restart.
- These no longer give a false `broken`: real packet loss that takes a brief lie, a rejoin with a damaged store (now `disk=damaged`), a restart just after the plant's host died, and a scheduled loss of a disk in a host's last moments. Within 100 rounds of a lost heartbeat, a lie between those hosts is due only once 13 were sent.
- A kill or a pause around a rejoin, and an injected crash or pause that never reaches its host, no longer make the run inconclusive.
- A host that has another's old address is no longer taken for it. That had left a log without a backup, and a host without its orders.
- A host that was replaced at a new address is told so when it is heard again, and ends.
- `inject` is no longer confirmed before another host has it, after a minute without orders or a guest's restart.
- `part.json` has a checksum, so a flipped digit no longer bars a rejoin.
- Host 0 fetches a segment again that has gone bad on its own disk.

### The verdict

- `verify` may give a stored run another verdict, because the judge was wrong. The folder is not changed; run `gridsieve verify DIR` to see the new verdict, and update any `[expect]` that relied on the old one. Of 600 fuzzed runs that the last release stored (seeds 88400000 to 88400599):
  - 2 go from exit status 0 to 1, as a meter's broken voltmeter was never marked `faulty`. None changes status otherwise.
  - 2 gain an incident without a cause, which had been excused as `overload`. They were `broken` already, and now fail `fuzz` too.
  - 113 have `agreement` `not_exercised` in place of `held`, as it was judged in no round. 6 have `caught` `held` in place of `not_exercised`.
  - Liars' totals change in 48, `isolation_rounds` in 34, `uncaught` in 5 and `settling` in 14.
- Of 300 fuzzed runs that 199df50 stored (seeds 88400000 to 88400299), 11 go from status 0 to 1, the same as under 0.2.0.
- `overload` and `weak_lines` come from the scenario's loads at nominal mean voltage. A sag that the controllers made is no longer excused.
- A pause, a cut, a full disk or a round outside the assumptions only stops the clock of `caught`; it used to switch the promise off. An isolation from before a lie counts only while it lasts, and a lie from before a reinstatement is no proof afterward. A meter's broken sensor is now due like any other.
- A promise is `held` only if it was judged in some round. `[expect] held = ["agreement"]` now fails on a site whose loads never rest for 200 rounds.
- An island that never ran is named in `islands_not_run`, and gives status 3 even in an open-ended run. An error or missing rows on one island no longer hide a broken promise on another, and no error hides an unsafe grid.
- With `verify --outside`, a fault that no host would have recorded, such as a gap of up to 10 rounds, excuses nothing.
- `durable` sees an isolation that is lost a few rounds after a neighbor heard of it, or that was made just after a reinstatement.
- These sound runs are no longer called `broken`: one that passes a seam between the judge's chunks, a sole healthy converter that must hold, a live controller that has stopped moving on a slow disk and then skips a few rounds, a dead ammeter in coarse steps on an idle converter, the reinstatement of an honest accuser or of two spoofers, and a spike that a link's own delay takes over 10 rounds (now a `long_spike`, in new runs).
- A hijack of a node that was down when it should have lied is `not_exercised` with a note, not inconclusive. A gate fails for it, and for an event that was due on a lost host.
- Figures: a liar's fate ends at its reinstatement or next hijack, and counts every honest neighbor that isolated it, but none that was lost before its time was up. "Liars:" counts nodes. `settling` stops at the next event or profile step. `policy` names the policies that ran, and each island has its own. `judged` leaves out frozen controllers, and a run in which an island stood still for over 1% is not real time.
- `export`, `report` and `compare` pair a stopped run's islands with their own records. A closed standard output or error no longer gives status 1.
- `caught` is judged across gaps of any kind. Brief connections add up, so a link that is down half of the time hides no liar or dead sensor, and no pause hides a node that fails to leave a liar out. A neighbor that missed the first lie, or has restarted or been reinstated, has the same 20 rounds from the next one, not twice that.
- The judge's exceptions are narrower, so `verify` can turn a stored `held` into `broken`:
  - After a reinstatement `range` binds at once, and otherwise as soon as the news can have reached each node. A reinstatement is due on a slow or full disk too.
  - A slow disk extends `caught` only if two syncs do not fit into the deadline, and the liar must be left out meanwhile.
  - A silent honest node may stay `suspect` only beside attacks that can accuse. `faulty` across a lossy link is excused only within a line of a compromised node.
  - A broken sensor is excused only while a healthy one could give the same samples.
  - A neighbor that restarts needs two syncs, not 50 rounds, to keep an isolation for its accuser.
  - Sensor steps widen `agreement` only on a rig, or if ammeters and voltmeters both read in steps. The lesser step then replaces the shares' 0.01. So a run with coarse ammeters alone, or a large `voltage_error`, can now be `broken`.
- A write that outlasts its `disk` event and keeps its node from moving ends the quiet when it lands. A `constant` or `replay` that could only tell the truth is `not_exercised`, not inconclusive.
- `summary.json` has `damage`: the files that are missing, unreadable or altered.
- A forgery is measured from the estimate that its node would have sent, which `claims` now records. So one that is nearly true is no longer `broken` in a new run.
- If an injected hijack may have been lost with its host's log, the isolations that follow are inconclusive (status 3, also for `explain`), not false.
- A false isolation no longer breaks `durable` too because a reinstatement ended it later.
- A neighbor that restarts again and again no longer has twice the time for `caught`.
- A gap in a node's rounds only stops the clock of `hold` and `stale`; it used to begin it anew.
- `durable` is no longer wrongly `broken` if a `disk` event and a slow real disk delay the same write, or a crash cuts a slow sync short.

### The controller

- Hosts with different processors no longer isolate honest nodes: each works out the island's figures with exact operations.
- A plug-in's `rule` sees the same message at both ends: `setpoint_before` is filled in, and the results and the gate are 0. A subclass of `Average` or `Threshold` that screens with the stock rule is refused at its start, as it isolated every link.
- An isolation leaves its accuser only with its evidence, so it comes back in full after a lost disk. The few datagrams with such a long proof may exceed 1,400 bytes.
- A degraded node no longer moves when its first commit lands. Superseded orders no longer fill a store.
- The law's gains follow from the island's lag, droop, links and noise. Honest islands now come to rest with slow converters, many links, most converters at a limit, noisy or stepped ammeters, and after a start-up sag that overloads every converter. A seed's records differ from the last release's. Old run folders need no step: `explain` redoes their proofs with the law of their release.
- The mean voltage yields by up to 0.005 before a far bus parts the shares. An island that is cut into halves no longer wanders. A broken line sensor toward a bus without a converter no longer drives the grid unsafe, and the mean is restored in time beside a large converter with a dead ammeter.
- Two `stealth` liars no longer hold the mean off by disputing the end of a feeder. A hijack just as a cut-off node returns no longer breaks `range`.
- A blackout marks no stepped voltmeter `faulty`, a slow converter hides no broken sensor after a restart, and a node stops doubting itself as soon as the liars beside it are reinstated.
- `spoof` and `garbage` no longer end the run on lies of 1,000 or more.
- `fuzz --wide` draws slow converters, steep and flat droops, up to 32 links, PV at night, noisy sensors and other limits.
- Noisy ammeters no longer keep the shares apart, up to a `current_noise` of about 0.01.
- The mean voltage yields by up to 0.009 to suit a converter that a full or very slow disk forbids to move. A liar that claims such a disk can move it as far.
- An island in which every converter is overloaded raises its voltage if that lowers the currents, also inside wide `[limits]`.
- A bus recovers in time from repeated steps to nearly full load, also with slow converters or beside a crashed or driven one.
- Readings that run out one after another on slow links no longer let liars draw a voltage estimate out of `range`.
- An isolation that waits for a full disk is retried in every round.
- A plant that resumes after its host was lost starts from its last voltages.
- A replay of whole messages is isolated again, by each neighbor that hears its start. So is a wild round number alone, which `garbage` sends again. Upgrade step: a plug-in attack that builds a message from nothing must now copy the true one's `gate` and `gate_stamp`, or it is isolated.
- More broken sensors are marked `faulty` in time: most meters' voltmeters, two faults that cancel on the droop line, a dead ammeter with fine steps on an idle converter, and a drifting one at a droop of 0.01.
- A mended node is trusted again within 200 rounds, behind a cut too.
- `range` nearly always holds when a node is hijacked just as another's sensor is mended. It holds right after a false majority is reinstated, and when the majority is over 130 rounds away. There, voltage estimates may part instead.
- Mass slander no longer delays leaving out a true liar. A node that was only paused rejoins at once.
- A second hijack of a node no longer hides the plain lie of `spoof` with `spare`.
- Voltmeters with steps of up to 2% no longer part the voltage estimates, nor does a far converter on a bare busbar part the shares. Noise seldom frees a converter that is at its limit.
- Driven converters no longer part the shares, and a shared sag ends although a small converter is missing.
- A controller that starts while its plant is away isolates liars. A doubt of its own sensors runs out meanwhile, as it does in a pause, and a restarted meter no longer calls itself `faulty`.
- A replay is also isolated by most neighbors that missed its start, and if the message quotes nobody. A replayer no longer accuses a neighbor whose sensors have no noise. A short `forge` inside the gate makes its sender `suspect`.
- A congested link sends its news in the order in which it arose. After one bad signature, a node takes no more records over that link until one end has a new key.
- A replay of one round is isolated just after its sender skipped rounds.
- The new law has [costs](../docs/results.md): under loads that never rest the shares part further, and three liars that cannot be named can move the mean voltage by 0.011, not 0.006.

### Live runs

- `inject` refuses what a file is refused for, such as a load that the island cannot carry. An injected hijack without `until` ends when the file reinstates its nodes. An injected `reinstate` waits until the hijack has lasted 12 rounds. The virtual engine can repeat every accepted sequence.
- Restarting a node after an injected hijack and reinstatement no longer ends the run, and a restarted accomplice no longer lies twice. A `stop` no longer drops an event that was just confirmed.
- Injected events no longer come late in long scenarios. One that does come late, as in a partition, counts from when its nodes had it, and no longer gives a false `broken`. While a `cut` or `link` has reached only some ends, `faults.parquet` has a `silence` with the detail `order`.
- A live crash lasts at least a round, and until the new process has opened its store and started its policy or program. `until` in `events.parquet` is that round. Slow disks and slow programs no longer make a restart inconclusive.
- A kill or stop of a controller whose disk hangs is measured, and holds up no other restart. A restart that hangs on its disk until the run ends is a measured `slow_sync`.
- A plain `kill` of a controller is a measured fault. Ctrl-Z and `fg` leave a paused node paused. A terminal that takes no output no longer stops the log; a `progress` object of a live run is now called from another thread.
- Real syncs of 6 to 10 rounds count as a slow disk, also in `--outside`; they do not end the quiet. `verify` may turn such a stored run, or one with a crash of no rounds, from `broken` to `held`. A scheduled slow disk keeps its length in rounds while the pace changes.
- On one machine without `--slowdown`, a few rounds are stretched when a controller is 9 rounds behind, so that its gap does not cost the verdict. Such a run is not called real time. Hosts on one machine choose a slowdown that leaves room for all of them.
- The mends cost CPU: see [Performance](../docs/performance.md#1000-controllers-in-real-time).
- Slow code just after a freeze no longer passes for the thaw. `ulimit -f` is named before the start.
- An injected `load`, `limit`, `trip` or `line` that reaches its plant late, and a `reinstate` that has reached only some hosts, no longer give a false `broken`. An injected event that reaches its node only when it is over is not exercised, and no longer makes the run inconclusive: `faults.parquet` has a `silence` with no `peer`.
- With `--slowdown` or on many hosts, a long wait for a core that no controller's code can have caused is a measured fault (`skipped`, with the detail `no core`), and costs no verdict. It still counts as missed. All the time that a round spends in a plug-in counts as that code's own.
- Every command refuses a `ulimit -v` under 1,900 MiB, where it could hang, crash or give status 1. The check of `ulimit -u` counts the user's other processes.
- Reinstating one of a liar's accusers no longer gives a false `broken` for `caught`. `fg` long after the run's planned end no longer gives "the simulator failed".
- A run waits for each program's last answer, so one that hangs in the last rounds no longer passes.
- An injected `load` event no longer switches off a generation profile, which `expand` now shows as `generation_kw`. `inject` refuses an option beyond 64 bits, which ended the run.
- A brief lie is no longer dropped unread in a stall of up to 10 rounds, or by a node that is late for round 0. A crash lasts one round more, through the round in which the new process empties its socket.
- What a controller's full socket drops while it does not run is a measured `silence`, and no longer breaks `caught`.
- A crash or pause that comes late, as after a freeze, is dated after the round that its node had begun on waking.

### Scenarios and `check`

- A bus's load and its generation are kept apart. A generation profile erased the load, and a load profile the generation. A written-out bus may have `generation_kw`.
- Tables are no longer misread in silence in the ways listed under Upgrading. A time series as pandas saves it loads, as do Parquet durations, a row of units, a title `Date,...`, `%Z`, a list in `columns` of a table with `bus_column`, and a Parquet file with columns of bytes or lists.
- pandapower's switches are followed: give `switches = "switch.csv"` beside the lines' file.
- `check` looks at every round's loads and limits, takes the assumptions from the judge, and tries the controllers themselves. It missed joint peaks, converters' limits and `minority` across slow links, and called grids stable that swing. It no longer counts lines that may have no current toward naming a false voltage, nor advises a greater `f` for hijacks that are half of the island. It foresees long delay spikes that leave `minority`, and lists no stage after the last round.
- Several `--set LIST.N=unset` remove the entries that they name. An island's policy that is set by name stands beside `--policy`.
- A `load_factor` for `all` leaves a bus that only generates alone, and a `load` event no longer erases a generation profile at a bus that starts at 0.
- A shorter `--rounds` that cuts a change from a profile says so, and fails the gate.
- `check` runs the whole scenario, up to 2,000,000 controller-rounds, which covers every bundled one. Beyond that it says how many rounds it tried, and gives no all-clear.
- A gap mark is found in a single-precision Parquet column. A header that `columns` names is found under a title, even if it is all numbers.
- `check` exits with 2 for a program that is not built, as a run does. Upgrade step: build the program first. It tries a rig within its `setpoint_limits`, and names them if they hold the voltage off.
- A table without a year may hold 29 February. A large CSV file with a space before its quotes loads. A unit in brackets beats others in its heading, so `10-kW array (W)` is in watts.
- A scenario that was shortened to end before a bus's load profile means the same when it is read again.

### Tools and pages

- `compare` gives the greatest change in volts and amperes, reads each run in its own volts and ratings, and compares the islands and rounds that both ran. New `notes` say what else differs. It works on a stopped run.
- `compare DIR` no longer blames attacks for another version or an edited plug-in: it then runs both sides again, and says so. It refuses a rig's run, with a command that works.
- `export` gives the readings that were really sent: the asked share at a limit, and the last believed readings under a sensor fault. `lying` is false under `drive`, and measured crashes, pauses and slow disks are labelled. Export again any data set that you train on.
- `compare`, `export`, `attack` and `study` leave no folder after Ctrl-C or a failure.
- `study` counts amperes over the rating whatever `limits.share` is, and a voltage against the limit on its side. Repeat a study of a site with such limits. It works with a controller that is down, and reads its own `prices.csv` back.
- `study` calls a gain or lead of 5 to 15% of the site's harm too close to call. In JSON that is the new `advice` value `close`, where it was `helps`.
- `attack` and `study` work when another island has a program, and their files carry no `[expect]`.
- The report draws verdicts and extremes in their true rounds. It shows a failed gate, the gravest incident and each island's broken promises, and gives no figures for a damaged folder. `--figures` takes names with emoji, and keys fit a narrow screen.
- A sweep's figures give the true reason for a missing point, and one color to each policy.
- The live page says "Not connected" of a dead or frozen run, and reconnects. It sends only what was clicked, keeps an isolation while the neighbors are down, and counts silent nodes rightly. Every tab gets the verdict, and its buttons wait for the first round.
- An injected event may say `for = ROUNDS` in place of `until`. The live page uses it, so a crash lasts as long as was asked.
- A hijack that goes on for a node as a new event of the same lie, as after its accomplice's reinstatement, is one entry of `liars`.
- `--json` escapes the control characters that JSON allows raw.
- `compare` of a live run notices an edit to a module that its plug-in imports. So do the hosts of one run.
- `export` no longer sets `lying` for a plug-in that only drives its converter; `claims` has no row for a true message. On a full disk it names the folder.
- The number of workers follows a container's CPU quota. A `Run` finds its folder after `os.chdir`.
- The export of a stopped run has the profile that its scenario names.
- `export` labels a measured `silence` or `long_spike` as a `cut`, and labels the faults of `verify --outside`. They were `normal`.
- `compare` leaves out, with a note, the rounds in which one run had lost an island. It takes two runs of the same buses with different meters.
- The live page counts a hijacked node that nobody hears as silent.

### Rigs, plug-ins and sweeps

- A rig gets its setpoints back after an outage at a write, with one unit offline, beside a forked process, and whatever signal comes meanwhile. Else they are printed, and the status is 3. A malformed Modbus answer prints no traceback.
- A rig that answers slowly or rounds its setpoints is steered: the run times it first, and chooses a slowdown that leaves at most two rounds for `lag_ms`. So a slow rig no longer runs in real time, unless `--slowdown` says so.
- A rig that refuses or does not keep its setpoints for `timeout_s`, as a converter in local mode does, ends the run with status 3. A run that never had its rig for over 10 rounds in a row is inconclusive (status 3; it was 0).
- A rig is [judged by its readings](../docs/promises.md#on-a-rig), so a load that steps or moves at the bench, the stated noise, or a converter at a limit no longer makes it `broken`. Its tolerances grow with that noise. `verify` may give a stored run on a rig another verdict.
- A class runs with the code and globals that it has at `build` or `run`, on both engines, and is left alone. A plug-in's file is run afresh for each call, and may postpone its annotations. Each instance has its own copy of the options.
- A policy's fields are in an attack's `packet.message` and in `neighbor.previous`. Before a neighbor's second message, `previous` is flagged `JOINING`.
- A sweep keeps no run that an edit may have touched, watches the files of yours that a plug-in imports, and resumes with a class. A frozen Dask scheduler ends it.
- A ROC counts infinite scores and the liars of runs without a score, and no longer takes a score of an honest message for one of a lie. `roc` and `confusion` have the column `runs`.
- `--timeout` holds against slow or hung programs and plug-ins. `--junit` replaces only a JUnit file, leaves no green one behind, and does not block the corrected command.
- A gate fails if the run ended before its last event, `until` or profile row. `..` in a program's or plug-in's path is followed as the kernel does. `sweep`, `attack` and `fuzz` refuse a rig with status 2.
- An upper bound on `findings.PROMISE.violations` or `excused` fails once that list is full, as it keeps only about five entries. Upgrade step: bound `violation_count` or `excused_count`.
- A class reaches a live run with its modules' state whole: objects that were shared stay shared, a setting beside a lock or a C library arrives, as do closures, NumPy's views and deletions, and a library's generator stays the library's. What can be neither sent nor loaded again ends the run with its name. Large data that no function names is left behind, with a warning if it differs.
- A sweep knows when it runs a module as it is in the caller's memory, and resumes whatever globals hold that no code names. A cluster runs such a module's file, under a note. On Dask, a plug-in finds the files around it, and a worker refuses another version of a file that an option names.
- Runs in two threads no longer mix their plug-ins. Those with different plug-ins take turns.
- A second run is refused a rig if they share any setpoint register, also after the first one's keeper was killed. Rigs and plug-ins work where SIGCHLD is ignored.
- Each variant of a sweep, and each call, loads its plug-ins afresh, with their own modules and import path. A sweep watches your own native modules too. A package with native code cannot be imported twice, so after an edit to one, start Python or the worker again.
- `stealth` tries its lies on a detector with the detector's own fields and sensors. It used to crash such a detector, or hardly lie to it. Measure again any detector that you tried against it.
- What a function of `functools.cache` or `lru_cache` remembers goes with a class, as do the attributes of an enum's members. One that works by its effect, as in loading a C library, runs again. A plug-in's file gets the caller's modules as they are in memory in a live run too.
- A sweep watches an option's file beside its plug-in, and every module of yours that a run imports. It resumes beside attrs and pydantic. `sweep.json` has two more keys, and each line of `finished.jsonl` one.
- At any slowdown, the controllers wait for a rig that acts late, so it no longer swings. A rig with `float32` setpoints works at any voltage and scale. If a rig's plant process is stopped, its setpoints go back within seconds of the run's end.
- A cell's class takes a global that it names in a string, as in `"share > @LIMIT"`, and finds your modules after a change of the working folder. A forked child that exits no longer removes the caller's unnamed runs.

## 0.2.0

- The plant no longer falls into a false collapse after a sudden change of setpoint, and `Plant.step` gives a brownout where it raised an error.
- A neighbor that is heard, but does not hear this node, is no longer `stale`.
- A reinstatement ends an isolation at once, even on a disk that is slow or full.
- `check` refuses wrong options of built-in attacks and baselines, as `run` does.
- A disk that takes over 100 rounds for one write no longer makes `durable` broken after a restart.
- On several machines with few cores, the automatic slowdown allows for the network's cost.
- `export` writes the same `labelled.parquet` each time.
- A live run of a very long scenario no longer loses its first rounds.
- `explain` is not fooled by a backdated record.
- A `min_kw` or `max_kw` of 0 counts when the rating is in another bus table. It was dropped.
- `load` and `build` refuse a misspelled argument, such as `sed=3`. It was ignored. In Python's paths, `~` always means the home folder.
- A price such as `TBD` is refused. It was taken for a currency, and its row for free.
- `--open-ended` goes on past the file's `rounds`. It stopped there.
- `--junit` replaces only an XML file, and `--watch-port` needs `--watch`.
- A plug-in that exits, crashes or hangs in native code ends the run with status 3, and names its node.
