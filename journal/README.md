# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures are those of the
commit that it names. [The manual](../README.md#manual) describes the product as it is. Begin with the goal and the controller's law.
[bugs/](bugs/README.md) has a file for each bug: who found it, its cause, its fix and what failed.

## Today's design

| subject | entries |
|---|---|
| the goal | [What the mends since 0.4.0 cost](what-the-mends-cost.md); [The check of 0.4.1](the-check-of-0.4.1.md); [Failing hosts, checked from outside](host-faults-from-outside.md); [The check of splits and replay](the-check-of-splits-and-replay.md); [The main job and its target](main-job.md); [10,000 controllers on 20 hosts](ten-thousand.md); [The live engine's earlier figures](earlier-live-figures.md); [Ten minutes of 10,000 controllers](ten-minutes-of-ten-thousand.md); [Takeovers on real machines](takeovers-on-real-machines.md); [The second check of failing hosts](the-second-check-of-failing-hosts.md); [The figures of 0.5.0](figures-of-0.5.0.md); [The check of 0.5.0](the-check-of-0.5.0.md); [The speed of 0.5.0, run by run](speed-of-0.5.0.md); [The first mends after 0.5.0: checks and costs](the-checks-after-0.5.0.md) |
| the controller | [One small law in place of the census](small-law.md); [The law, clause by clause](law-in-detail.md); [Every proof from one datagram](one-datagram-proofs.md); [Naming a liar that leaves no proof](naming.md); [Isolation records, and a new key at each reinstatement](isolation-records.md); [Sensors that read in steps](sensor-steps.md); [Meters](meters.md); [The first review of the new controller](controller-review.md); [The second review of the new controller](controller-second-review.md); [The third review of the new controller](controller-third-review.md); [What the law still got wrong](law-repairs.md); [The campaigns on the new law](law-campaigns.md); [What `range` can be held to, and how fast a converter may move](range-and-strides.md); [Letting `range` win over `agreement`, and why that was undone](range-wins.md); [A healthy node that called itself faulty](self-doubt.md); [The last kinds: a floor, a forgery and a frozen converter](last-kinds.md); [What authentication costs](authentication-cost.md); [Tuning the baselines](baseline-tuning.md); [The law on any data sheet](law-on-any-data-sheet.md); [Taking the lag out of the loops](lag-out-of-the-loops.md); [`range` by the links alone](range-by-the-links.md); [One estimate or two](two-estimates.md); [Screening a converter that has not settled](transients.md); [What a mended sensor read](mended-readings.md); [When every island is attacked at once](the-storm.md); [A cheaper round, and why the protocol stays](calm-round.md); [When a far end bears a meter out](a-meters-witnesses.md); [The controller's layout, and what a liar costs](rows-and-liars.md); [Changing the law through a message's inputs](pacing-by-inputs.md); [The voltages that all may report](common-voltages.md); [What the protocol costs](what-the-protocol-costs.md); [Which changes of the law to keep](law-trials.md); [The ramp limit](the-ramp-limit.md); [Sections: a vote on each breaker's contact](sections.md); [Agreement on wide islands](wide-islands.md); [Six clauses of the law that stay](six-clauses.md); [Links at rest](links-at-rest.md); [Steadier asked shares, and why they are not in](steadier-asked-shares.md); [Evidence on the beat, and a late node's datagrams](evidence-on-the-beat.md) |
| attacks | [A lie that is consistent moves its converter](consistent-lies.md); [`stealth` rehearses the run](rehearsing-stealth.md); [A data set that does not give its label away](a-data-set-without-its-label.md); [Searching for attacks, and attacks that outlive a protocol](attack-search.md); [Fuzzing inside the assumptions](fuzzing.md); [False data on any channel](false-data-on-any-channel.md) |
| scenarios and the plant | [Solving the plant: compiled sparse Newton, not NumPy](plant-solver.md); [Drawing nodes inside the assumptions](drawing-nodes.md); [Profiles as data, not as events](profiles-as-data.md); [Users' tables: read rightly, or refused](reading-tables.md); [Graph checks: a pruned search and short flows](graph-checks.md); [A plant with dynamics, and one interface for all plants](plant-dynamics.md); [The user's own plant](custom-plants.md); [One reader of units, and one of times](one-reader-of-units-and-times.md); [A data sheet for each node](mixed-makes.md); [Batteries, PV and relays](batteries.md); [A process for each FMU](a-process-for-each-fmu.md); [FMI 3 units as plants](fmi-3.md); [A relay in two times](relays-in-two-times.md); [Protection, and whom a trip is laid to](protection.md); [Sources that hold back](reserves.md); [Users' tables in detail](tables-in-detail.md); [The plant's equipment in detail](equipment-in-detail.md); [A ramp limits power, in the profiles' time](a-ramp-of-power.md) |
| hosts that fail | [An order that another event has passed](an-order-that-is-passed.md); [The end of a run on many hosts](the-end-of-a-run-on-many-hosts.md); [A history proves itself](a-history-proves-itself.md); [A late order is moved once](a-late-order-is-moved-once.md); [A round needs all its helpers](a-round-needs-all-its-helpers.md); [A restart changes nothing in the experiment](exact-restarts.md); [No round is skipped](no-round-is-skipped.md) |
| the judge | [Judging by section](judging-sections.md); [An unsafe grid's cause, by the best case](true-causes.md); [A plant's loads are on record](loads-on-record.md); [Allowances, narrowed by recorded facts](allowances.md); [Reading the promises against the judge](judge-audit.md); [Where the manual disagreed with itself](where-the-manual-disagreed.md); [A verdict that cannot hide harm](verdict-and-harm.md); [The outside check, for format 2](outside-check.md); [A duty has a start, an end and a clock](duties.md); [An island's judge that can go along with a run](judging-as-it-runs.md); [From a growing log to the verdict](from-a-log-to-the-verdict.md); [Checkpoints for the judges](checkpoints.md); [What the judge and the log cost](judge-cost.md); [Deadlines whose rounds add up](clocks-that-add-up.md); [Causes rest on the scenario](causes-rest-on-the-scenario.md) |
| records | [The tape, and replaying a live run](tape.md); [The log, gathering and the manifest](log.md); [An hour of 1,000 controllers: what gathering and judging need](long-runs.md); [The store: fixed pages, overwritten in place](store.md); [Gathering that cannot lose a run](safe-gathering.md); [Recording what was sent and what arrived](recorded-deliveries.md); [Each observation has a type](typed-observations.md); [Small records](small-records.md); [Thinning a soak to a budget of disk](thinning.md); [Results that cannot be made again](results-that-cannot-be-made-again.md); [Reading a run from the ledger's spans](judging-by-spans.md); [Removing records](removing-records.md); [Where the keys' seed is kept](where-the-keys-seed-is-kept.md) |
| the engines | [The virtual engine: one island at a time, in whole rounds](virtual-engine.md); [What a virtual round costs, and what is left](virtual-cost.md); [Plug-ins that take their process down](native-plugins.md); [A live round costs cache misses, not instructions](live-cost.md); [A live round in place, and what is left of it](round-in-place.md); [A cold round: what it waits for](cold-round.md); [Fewer readings, and the account of a live round](fewer-readings.md); [Where and when controllers run](live-scheduling.md); [Who pays for an overload, and what the storm waited for](overload.md); [One log per host, and faults that the run measures itself](one-log-per-host.md); [A verdict every time on real machines](real-machines.md); [An injected event is a file's event that may come late](injected-events.md); [What was suspected of runs on many hosts, and is no bug](faults-at-a-runs-edges.md); [By default, time waits for a controller that only lacks a core](time-that-waits.md); [An injected event has an identity, and two disks](event-identity.md); [A class means a fork, and a file means a fresh interpreter](a-class-means-a-fork.md); [Each cell keeps its own time](a-time-for-each-cell.md); [One event loop for each host](event-loop.md); [The start of a large fleet](start-of-a-large-fleet.md); [What a live round pays for around the controller](around-the-controller.md); [A commit without the interpreter's lock](native-commit.md); [Who gets a full core in a storm](taking-turns.md); [What time that waits costs, and where its controllers run](the-cost-of-waiting.md); [Leads on live runs that showed no bug](live-leads.md); [Ending a large run](ending-a-large-run.md); [Where a large run's time goes](where-the-time-goes.md); [Hosts that wait for each other](hosts-that-wait-for-each-other.md); [The pace of time that waits, on cores that come and go](noisy-hosts.md); [A cold round pays for pages, not for lines](pages-not-lines.md); [Shifts that follow the links](shifts.md); [What made the peaks dear](the-peaks.md); [Where the squall's time goes, on one host](where-a-squall-goes.md); [A ring of turns on a full core](a-ring-of-turns.md); [Measuring the controllers' lost datagrams](measuring-lost-datagrams.md); [One fixed copy of the user's files](one-fixed-copy.md); [A deputy beside the caller's threads](a-deputy-beside-threads.md); [`held` means that the scenario ran](held-means-that-it-ran.md); [What the mends of today's hosts ask of the ledger](what-the-ledger-must-handle.md); [The ledger](the-ledger.md); [The way into a run](the-way-into-a-run.md); [Orders and news on the ledger](orders-and-news-on-the-ledger.md); [Switching to the ledger](switching-to-the-ledger.md); [The launcher on the ledger: cells](cells-on-the-ledger.md); [Resuming on one machine](resuming-on-one-machine.md); [Restoring an island from its log](restoring-an-island.md); [`--spread` on the ledger](helpers.md); [What `gather` may say without the ledger's verdict](gathering-from-a-minority.md); [Measuring loss within one host](loss-within-a-host.md); [Calling a user's policy](calls-to-a-users-policy.md); [Watching a user's code](watching-a-users-code.md); [What a calm round still waited for](gaps-in-the-prefetch.md); [Isolation records in an attack's peak](records-in-the-peak.md); [What an island of 256 waits for](large-islands.md); [A process for each stepped island](a-process-for-each-stepped-island.md); [Programs run in place](programs-run-in-place.md) |
| tools | [What each command costs](command-cost.md); [One chart stack: Vega-Lite](one-chart-stack.md); [The live page](live-page.md); [What a sweep keeps of each run, for ROC curves](detector-study.md); [A user's program as a controller, and a scenario as a gate](own-firmware.md); [A rig as the plant](modbus-rig.md); [The site study](site-study.md); [Merged rounds are bands, and rounds near events are not merged](bands-for-merged-rounds.md); [Published defences as baselines](published-defences.md); [Feeds for operators](feeds.md); [Firmware that screens](firmware-that-screens.md); [After a program's last answer](after-a-programs-last-answer.md); [Screening a recorded incident](a-recorded-incident.md); [The data set of `export`](the-data-set.md); [The verdict's figures on the pages, and reclosings](sections-on-the-pages.md) |
| installing and testing | [The checks before the release of 0.5.0](the-checks-before-0.5.0.md); [Tests run against a compiled install](compiled-install.md); [Tests on the wall clock run side by side](tests-side-by-side.md); [CI in 15 minutes](ci-in-15-minutes.md); [Finding the tests that fail by chance](failures-by-chance.md); [The review of changed tests](the-review-of-changed-tests.md); [What each release mended](mends-by-release.md); [Every step to upgrade, up to 0.4.1](upgrades-by-release.md) |

## Partly replaced

| entries | what changed is in |
|---|---|
| [Judging from the records](judging-records.md); [What the judge excuses](judge-excuses.md) | [A verdict that cannot hide harm](verdict-and-harm.md) |
| [Records: rows at fixed places, spooled through memory](records.md) | [The log, gathering and the manifest](log.md) |
| [The default slowdown follows the machine](live-pace.md) | [One log per host, and faults that the run measures itself](one-log-per-host.md); [By default, time waits for a controller that only lacks a core](time-that-waits.md) |
| [Proof isolates, doubt only leaves out](proof-and-doubt.md) | [Every proof from one datagram](one-datagram-proofs.md); [Naming a liar that leaves no proof](naming.md) |
| [How long a restarted node waits, and how an absent one returns](coming-back.md) | [Isolation records, and a new key at each reinstatement](isolation-records.md) |
| [Data is what is read, and not written meanwhile](data-is-what-is-read.md); [What a sweep may take over from an earlier attempt](sweep-resume.md) | [One fixed copy of the user's files](one-fixed-copy.md) |

## Designs that lost

Their code is at commit 199df50, and that of the last row at 9cd4876. The first row is the *census*, an island-wide vote on signed readings, which the controller used to steer by.

| entries | replaced by |
|---|---|
| [The update rule, and what steers the setpoint](update-rule.md); [When to hold a census](census-timing.md); [Clipping or dropping a neighbor's value](clip-or-drop.md); [Every node must take the same voltage step](consistent-steps.md); [How an estimate follows the census](estimate-anchor.md); [Keeping liars from steering through the census](liars-in-the-census.md); [Why a quiet grid was not quiet](quiet-grid.md); [Signing quotes](signed-quotes.md); [Steering, measured](steering-measured.md); [Estimates follow surveys, not counts](surveys.md); [A census that liars may be half of](thin-census.md) | [One small law in place of the census](small-law.md) |
| [Attacks that are meant to win](attack-design.md) | [Searching for attacks, and attacks that outlive a protocol](attack-search.md) |
| [Many hosts: every request can be repeated](many-hosts.md) | [One log per host, and faults that the run measures itself](one-log-per-host.md) |
| [Drawing the report: our own SVG, not Matplotlib](report-charts.md) | [One chart stack: Vega-Lite](one-chart-stack.md) |
| [A gap is excused by one stall, or not at all](witnessed-gaps.md) | [Only a recorded stop is a pause](only-a-recorded-stop-is-a-pause.md) |
