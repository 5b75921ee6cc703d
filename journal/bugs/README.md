# Bugs

Each file says who found the bug, how it showed, its cause, its fix, its test and any cost. For one that is open, it gives what was tried.

## Open, wholly or in part

- [A node with a broken voltmeter was `trusted` again now and then](a-broken-meter-is-trusted-now-and-then.md)
- [A collapse lasts although the converters' limits would just suffice](a-collapse-lasts-at-the-converters-limits.md)
- [With dynamics, a converter at a limit steered by a broken sensor](a-converter-at-a-limit-steered-by-a-broken-sensor.md)
- [A crash, a pause, a host's failure or the end hid a live policy's hang](a-crash-hides-a-hung-policy.md)
- [A real cut that spared the heartbeats broke `agreement`](a-cut-that-spared-the-heartbeats-broke-agreement.md)
- [One liar that claims a full disk and a high voltage holds the mean off](a-false-full-disk-holds-the-mean-off.md)
- [A false majority overloads an honest converter](a-false-majority-overloads-a-converter.md)
- [A far converter swung an island whose other converters were at a limit](a-far-converter-swings-a-dark-island.md)
- [A sweep or a run hung if another thread was judging or importing](a-fork-hangs-if-another-thread-is-judging-or-importing.md)
- [A node that cannot move keeps its share estimate apart](a-frozen-node-keeps-its-estimate-apart.md)
- [A converter on a full disk kept its true share apart](a-full-disk-keeps-a-share-apart.md)
- [An ammeter that is off from the first round is never named, if the voltmeter's stated error can hide that](a-hidden-fault-from-the-start-is-never-named.md)
- [A mended ammeter on a slow converter is marked `faulty` again](a-hidden-repair-passes-for-a-creep.md)
- [A host that rejoined just after a `stop` put off the run's end](a-host-that-rejoined-after-a-stop-put-off-the-end.md)
- [A live run fed a policy made-up samples, and blamed it](a-live-policy-was-fed-made-up-samples.md)
- [A meter's small bias is marked late if a load steps just after it](a-load-step-delays-a-meters-mark.md)
- [On a rig with inductors and capacitors, a load step marked healthy converters `faulty`](a-load-step-marked-real-converters-faulty.md)
- [A load that dips and returns overloads a stiff converter](a-load-that-dips-and-returns-overloads-a-stiff-converter.md)
- [A sound Parquet profile of over 16 million rows was refused](a-long-parquet-profile-was-refused.md)
- [An injected hijack that was lost with its log made true isolations false](a-lost-injected-hijack-makes-true-isolations-false.md)
- [A majority of liars overloads an honest converter by messages alone](a-majoritys-messages-overload-a-converter.md)
- [A meter's bias in short bursts is never marked](a-meters-bias-in-bursts-is-never-marked.md)
- [A healthy meter called itself `faulty` 230 rounds after a liar hid a passing move](a-meters-blame-outlived-its-move.md)
- [A minority of liars keeps an island moving, and `agreement` breaks](a-minority-keeps-an-island-moving.md)
- [The commits of a node that is mostly paused go unchecked (open)](a-mostly-paused-nodes-commits-go-unchecked.md)
- [A node that is cut off before its first commit breaks `hold` or `durable`](a-node-is-cut-off-while-its-first-write-is-out.md)
- [True isolations broke `stale` when a replaced host rejoined without a reinstatement](a-rejoined-host-lacked-a-reinstatement.md)
- [A healthy node calls itself `faulty` if one far end begins to lie just as another is mended](a-repair-and-a-new-liar-outvote-a-node.md)
- [A replaced machine still spoke for its host](a-replaced-machine-still-spoke-for-its-host.md)
- [A node forgets a well-hidden fault of its own sensor when it restarts](a-restart-forgets-a-hidden-fault.md)
- [A restart ran an edited module that a method imports](a-restart-ran-an-edited-module-of-a-method.md)
- [A node that had restarted was slow to isolate a replayer](a-restarted-node-was-slow-to-isolate-a-replayer.md)
- [A rig that acted 100 to 200 ms late was kept swinging](a-rig-that-acts-late-was-kept-swinging.md)
- [A run deletes another thread's temporary folder](a-run-deletes-another-threads-temporary-folder.md)
- [Near an overload, a sag lasts while a large converter is missing](a-sag-lasts-while-a-large-converter-is-missing.md)
- [A sag outlasts its overload](a-sag-outlasts-its-overload.md)
- [A short `forge` inside the receiver's gate went uncaught](a-short-forgery-passes-the-gate.md)
- [A stall of up to 10 rounds made healthy nodes hold](a-short-stall-used-up-the-grace.md)
- [Delay or random loss at one port was laid to the controllers](a-slow-or-lossy-port-was-not-measured.md)
- [A noisy ammeter is marked late at the smallest droop](a-small-droop-hides-a-noisy-ammeter.md)
- [In a small piece, share estimates stay far apart after a large load step](a-small-piece-agrees-late.md)
- [A `stop` on a host 0 that had been suspended took back a break](a-stop-on-a-host-that-had-slept-took-back-a-break.md)
- [A stranger's run folder or profile took all memory or time](a-strangers-run-folder-took-all-memory.md)
- [A sweep does not watch data that a plug-in opens by itself](a-sweep-did-not-watch-data-that-a-plug-in-opens.md)
- [A resumed sweep mixed results after its project was moved, or a file was deleted](a-sweep-mixed-results-after-a-move-or-a-deletion.md)
- [A swell lasts if the only free converters are far from it](a-swell-lasts-far-from-the-free-converters.md)
- [A swell lasts although one converter could just take the surplus](a-swell-outlasts-its-overload.md)
- [On a user's plant, the controller's own swing passed for a moving load](a-swing-on-a-users-plant-passed-for-a-load.md)
- [A sensor fault that swung was never due](a-swinging-sensor-fault-was-never-due.md)
- [A log that a plug-in's top level opens was never flushed](a-top-levels-log-was-never-flushed.md)
- [A sweep labelled runs with a value that a varied table had wiped](a-varied-table-wiped-a-varied-key.md)
- [On a stiff converter, a noisy ammeter is marked late](a-voltmeters-noise-explains-a-noisy-ammeter.md)
- [A replay of whole messages was only `suspect`](a-whole-replayed-message-is-not-isolated.md)
- [A wide island agrees late when news is slow](a-wide-island-agrees-late-when-news-is-slow.md)
- [Allowances that hide a flaw](allowances-that-hide-a-flaw.md)
- [An actuator that swings keeps true shares apart](an-actuator-that-swings.md)
- [An event that came too late everywhere was still listed](an-event-that-came-too-late-was-still-listed.md)
- [An event that "will not happen" was in the feed and in `scenario.toml`](an-event-that-did-not-happen-was-told-and-listed.md)
- [An inverter's ripple passed for a noisy ammeter](an-inverters-ripple-passed-for-a-noisy-ammeter.md)
- [An isolation that a neighbor had heard of came back only as `suspect`](an-isolation-was-heard-without-its-evidence.md)
- [A plug-in's old log barred a rejoin](an-old-log-barred-a-rejoin.md)
- [A unit that was not known counted as none](an-unknown-unit-counted-as-none.md)
- [A meter's broken voltmeter could stay `trusted` for good, with exit status 0](broken-meter-is-never-due.md)
- [Voltmeters with steps of nearly 2% parted the voltage estimates](coarse-voltmeters-part-the-estimates.md)
- [A converter that was just at its limit dipped off it with the voltmeter's noise](converter-at-a-limit-drops-off-it-with-noise.md)
- [A dead ammeter that reads in coarse steps is named late at a light load](dead-stepped-ammeter-at-light-load-stays-trusted.md)
- [Each burst of a periodic event costs each controller memory](each-burst-costs-each-controller-memory.md)
- [Each live controller ran a top level that had only opened data](each-controller-ran-a-top-level-that-only-read-data.md)
- [Two hosts can each confirm an event, and the two conflict (open)](events-of-two-hosts-can-conflict.md)
- [`export` lost the line currents of an older folder with PV](export-lost-the-line-currents-of-older-pv.md)
- [The data set had nulls that gave the label away, and lost line currents](exported-nulls-gave-the-label-away.md)
- [Forks shared a plug-in's open files, and lacked its threads](forks-shared-a-plug-ins-open-files.md)
- [Where most disks are full, the mean voltage stays off](most-full-disks-leave-the-mean-off.md)
- [Coarse ammeters part the true shares, and inexact voltmeters leave the mean off](one-coarse-sensor-leaves-the-grid-wrong.md)
- [In strict time, one slow node among many passed for real time](one-slow-node-passed-for-real-time.md)
- [Voltage estimates part in two fuzzed runs that held before](overdue-readings-part-the-voltage-estimates.md)
- [A run could lose a host's whole log, and still hold](rows-die-with-a-host-and-the-run-holds.md)
- [Safe ends outlast the repair of a broken majority](safe-ends-outlast-a-repair.md)
- [`screen` accuses a healthy converter that lags, in a slow log](screen-accuses-a-lagging-converter-in-a-slow-log.md)
- [Share estimates part by a little over 0.005 when the board's median jumps](share-estimates-part-as-the-median-jumps.md)
- [A one-round lie that meets its observer's reinstatement goes uncaught](short-lies-go-uncaught.md)
- [Behind a slow converter, a broken sensor was trusted for 100 rounds after each restart or pause](slow-converter-hides-a-broken-ammeter.md)
- [Some of a plug-in's modules and data were not compared](some-modules-and-data-were-not-compared.md)
- [A profile's spans of time were read as offsets from UTC](spans-of-time-were-read-as-offsets.md)
- [The advised slowdown scatters for a policy that is slow in `judge`](the-advised-slowdown-scatters-for-a-slow-judge.md)
- [The only free converter has a broken sensor, and the mean stays off](the-last-free-converter-has-a-broken-sensor.md)
- [The law assumes a converter that is on its droop line within a round](the-law-assumes-a-quick-droop.md)
- [Two mends of the law break `agreement` on some marginal grids](two-mends-of-the-law-cost-marginal-grids.md)
- [Two sensor faults that cancel on the droop line went unnoticed](two-sensor-faults-cancel.md)
- [Two spikes and a loss make a node hold](two-spikes-and-a-loss-make-a-node-hold.md)
- [With very noisy ammeters, true shares took over 200 rounds to meet](very-noisy-ammeters-share-late.md)
- [What a missed stop still does (open)](what-a-missed-stop-still-does.md)
- [An early `gather` outlived the run's own verdict](an-early-gather-outlived-the-run.md)
- [Moved and read-only folders could not be used, and a typo ended a run](backups-as-operators-make-them.md)
- [True words on a breaker excused agreement](true-words-on-a-breaker-excused-agreement.md)
- [A change of the files' mode passes for a backup](a-chmod-passes-for-a-backup.md)
- [A plug-in's processes ignore SIGTERM](a-plug-ins-processes-ignore-sigterm.md)
- [A program had to generate another program's module](a-program-had-to-generate-anothers-module.md)

## Mended

- [`export` of a stranger's sweep read tables anywhere](a-sweeps-export-read-far-tables.md)
- [A program read an edit of a listed file, which was then undone](an-undone-edit-of-a-listed-file-went-unseen.md)
- [Two native readers read an edit in silence](two-native-readers-went-unheard.md)
- [A resume reset the setpoint that an attack keeps as its own](a-resume-reset-an-attacks-own-setpoint.md)
- [A backup and a lost disk erased a break](a-backup-and-a-lost-disk-erased-a-break.md)
- [A battery's energy under another heading made it endless](a-batterys-energy-under-another-heading.md)
- [A blackout passed as safe](a-blackout-passed-as-safe.md)
- [A break in the rounds that a kill took was held](a-break-in-skipped-rounds-was-held.md)
- [A break that was shown ended as inconclusive](a-break-that-was-shown-ended-inconclusive.md)
- [A break was dropped as its cell ended](a-break-was-dropped-as-its-cell-ended.md)
- [A closed terminal ended a resumable run for good](a-closed-terminal-ended-a-resumable-run.md)
- [A collapse that ramps forced was blamed on the controllers](a-collapse-that-ramps-forced-was-blamed-on-the-controllers.md)
- [A cut between two hosts of a spread island lost rows](a-cut-between-two-spread-hosts-lost-rows.md)
- [A detector's marks were dropped](a-detectors-marks-were-dropped.md)
- [A feed on a hung disk held up the verdict](a-feed-on-a-hung-disk-held-up-the-verdict.md)
- [A feed showed a crash that never ran](a-feed-showed-a-crash-that-never-ran.md)
- [A folder had the means to forge its evidence](a-folder-had-the-means-to-forge-its-evidence.md)
- [A forged checkpoint took any memory](a-forged-checkpoint-took-any-memory.md)
- [A forged folder got past `--trust-code`](a-forged-folder-got-past-trust-code.md)
- [A forged order gave a traceback](a-forged-order-gave-a-traceback.md)
- [A grid that had to fail either way had no cause](a-grid-that-had-to-fail-either-way-had-no-cause.md)
- [A guest gave an old run's verdict for one that was refused](a-guest-gave-an-old-runs-verdict.md)
- [A hung disk was laid to a user's policy, and ended a resumable run](a-hung-disk-was-laid-to-a-users-policy.md)
- [A late order ran only for what was left of it](a-late-order-ran-only-for-what-was-left.md)
- [A file that was first read late was on no record](a-late-read-was-on-no-record.md)
- [A late reinstatement left a break in another island's hijack](a-late-reinstatement-left-a-break-in-another-hijack.md)
- [A later attack kept the cut-out from tripping](a-later-attack-kept-the-cut-out-from-tripping.md)
- [A log was ahead of its ledger](a-log-was-ahead-of-its-ledger.md)
- [A lost file was taken for the end of a log](a-lost-file-was-taken-for-the-end-of-a-log.md)
- [A plant whose snapshots had ended went back in time](a-plant-whose-snapshots-ended-went-back-in-time.md)
- [A program's files were spoiled as they were handed back](a-programs-files-were-spoiled-as-they-were-handed-back.md)
- [A ramp excused the policy that threw its genset off](a-ramp-excused-the-policy-that-threw-its-genset-off.md)
- [A genset's ramp limited its current, and in the run's time](a-ramp-limited-the-current-in-the-runs-time.md)
- [A ramp with dynamics broke `range`](a-ramp-with-dynamics-broke-range.md)
- [A reinstated converter came back on the malware's setpoint](a-reinstated-converter-had-the-malwares-setpoint.md)
- [A rejoin went by names that were out of date](a-rejoin-went-by-names-that-were-out-of-date.md)
- [A replay passed what it had not tested](a-replay-passed-what-it-had-not-tested.md)
- [A replay waited for hung code](a-replay-waited-for-hung-code.md)
- [A rerun on many hosts destroyed a finished folder that lacked its manifest](a-rerun-destroyed-a-folder-without-its-manifest.md)
- [A resume or a takeover changed the plant](a-resume-changed-the-plant.md)
- [A resume dropped part of an attack's state, in silence](a-resume-dropped-part-of-an-attacks-state.md)
- [A resume in strict time kept controllers down while the grid ran on](a-resume-in-strict-time-kept-controllers-down.md)
- [A resume reset the cut-out and the attacks](a-resume-reset-the-cut-out-and-the-attacks.md)
- [A run read two versions of a file past its copy](a-run-read-two-versions-past-the-copy.md)
- [A further table of buses lost a battery's or a relay's settings](a-second-table-lost-its-settings.md)
- [A signal to the whole job left a rig as it was driven](a-signal-to-the-job-left-a-rig-as-it-was-driven.md)
- [A slow backup had segments that were thinned later](a-slow-backup-had-segments-that-were-thinned-later.md)
- [A slow disk stopped time for good](a-slow-disk-stopped-time-for-good.md)
- [A slow `tar` of running hosts could not be resumed](a-slow-tar-of-running-hosts-could-not-be-resumed.md)
- [A spare host without room made every host delete its records](a-spare-without-room-deleted-the-run.md)
- [A spare without room took its vote away](a-spare-without-room-took-its-vote-away.md)
- [A split rig's noise counted as stir](a-split-rigs-noise-counted-as-stir.md)
- [A stepped run went its own way](a-stepped-run-went-its-own-way.md)
- [A stop beside a lost helper ended the run in the past](a-stop-beside-a-lost-helper-ended-in-the-past.md)
- [A kill just before `summary.json` lost a thinned run's verdict](a-thinned-run-lost-its-verdict.md)
- [`"42:00"` was not a day after `"18:00"`](a-time-past-24-hours-was-no-day-later.md)
- [A unit was read in part](a-unit-was-read-in-part.md)
- [Agreement was due at once after a collapse](agreement-was-due-at-once-after-a-collapse.md)
- [An attack's own `setpoint` was overwritten](an-attacks-own-setpoint-was-overwritten.md)
- [An FMI 3 warning hid a wrong clock](an-fmi-3-warning-hid-a-wrong-clock.md)
- [An island was judged before its log had come](an-island-was-judged-before-its-log-came.md)
- [An open line was closed if its state had another heading](an-open-tie-under-another-heading.md)
- [`both_ways` dropped the relay of one end](both-ways-dropped-a-relay.md)
- [Check and run disagreed on switches](check-and-run-disagreed-on-switches.md)
- [`code.zip` had a file that nothing named](code-zip-had-a-file-that-nothing-named.md)
- [`compare` found no harm in a stepped run](compare-found-no-harm-in-a-stepped-run.md)
- [Ctrl-C in a step lost rounds](ctrl-c-in-a-step-lost-rounds.md)
- [`discard()` removed another run](discard-removed-another-run.md)
- [Empty batteries at a light load had no cause](empty-batteries-at-a-light-load-had-no-cause.md)
- [`gather` mixed two copies that both went on](gather-mixed-two-copies-that-both-went-on.md)
- [`gather` took a store's errors for lost files](gather-took-an-outage-for-lost-files.md)
- [Guests deleted their votes if host 0 was killed as the run began](guests-deleted-their-first-vote.md)
- [Host 0 never printed a verdict that the ledger had](host-0-spun-after-the-verdict.md)
- [Hosts that were replaced in turn lost most of the run](hosts-that-were-replaced-in-turn-lost-the-run.md)
- [Long rounds showed a break late](long-rounds-showed-a-break-late.md)
- [Nobody gave the verdict beside a host 0 that was stuck](nobody-gave-the-verdict-beside-a-stuck-host-0.md)
- [One damaged copy of a segment ended its host](one-damaged-copy-ended-its-host.md)
- [One host's full disk ended the run on all hosts](one-full-disk-failed-the-run-everywhere.md)
- [One missing host after a power loss cost three islands](one-missing-host-after-a-power-loss-cost-three-islands.md)
- [Two faults of one stuck contact broke `caught`](overlapping-stuck-contacts-broke-caught.md)
- [PV with nothing to feed counted as a source](pv-with-nothing-to-feed-counted-as-a-source.md)
- [Restore ended the wrong events](restore-ended-the-wrong-events.md)
- [Host 0 threw a replacement out once the old machine answered ssh](ssh-ousted-a-replacement.md)
- [`stop` named the rounds of one cell](stop-named-the-rounds-of-one-cell.md)
- [The HELICS example held without its loads](the-helics-example-held-without-its-loads.md)
- [The round before a resume was not judged](the-round-before-a-resume-was-not-judged.md)
- [The same timeout on each host gave no verdict](the-same-timeout-on-each-host-gave-no-verdict.md)
- [Told faults struck the wrong rounds](told-faults-struck-the-wrong-rounds.md)
- [After a rejoin, a run ignored its budget of disk](a-rejoin-ended-the-thinning.md)
- [Another host's log passed for a changed input](another-hosts-log-passed-for-a-changed-input.md)
- [A write to MinIO failed after a refused one](a-write-to-minio-failed-after-a-refused-one.md)
- [Host 0 exited before the parts that it had started](host-0-exited-before-its-parts.md)
- [A host that wakes from a suspend dates an isolation before the lie](a-host-that-had-slept-dates-an-isolation-too-early.md)
- [A detector with a long warm-up seemed to catch `stealth`](a-long-warm-up-seemed-to-catch-stealth.md)
- [A host that loses its address for a moment ends the whole run](a-lost-address-ends-the-whole-run.md)
- [With dynamics, `export` and `screen` repeat a controller's test without its line currents](a-repeated-sensor-test-lacks-the-line-currents.md)
- [A user's plant that keeps ringing passes for one with a pulsing load](a-ringing-plant-passes-for-a-pulsing-load.md)
- [A slow disk excuses a wrong held setpoint for good](a-slow-disk-excused-a-hold-for-good.md)
- [A thread that copies the log to the backup died of a `TypeError`](a-backup-thread-dies-in-a-race.md)
- [A battery excused the controller that cycled it](a-battery-excused-the-controller-that-cycled-it.md)
- [A blocked port of a plant advised a larger `--slowdown`](a-blocked-plant-port-advised-a-slowdown.md)
- [A gate's upper bound on `violations` or `excused` could not fail](a-bound-on-a-short-list-could-not-fail.md)
- [A sweep called a brief attack undetected, though every neighbor isolated it](a-brief-attack-was-undetected-though-isolated.md)
- [A budget thinned rows that no judge had seen, and a broken run was held](a-budget-thinned-rows-that-no-judge-had-seen.md)
- [A host with a budget could not rejoin on its own disk](a-budgeted-host-could-not-rejoin-on-its-own-disk.md)
- [A run with a budget could not be gathered into a new folder](a-budgeted-run-could-not-be-gathered-elsewhere.md)
- [A fast burst hid a fault of a slow log](a-burst-hid-a-fault-of-a-slow-log.md)
- [A burst of lies that never arrived started the clock of `isolation_rounds`](a-burst-that-never-arrived-started-the-clock.md)
- [A bus recovered too slowly from a great step beside a crashed controller](a-bus-recovers-slowly-beside-a-crashed-controller.md)
- [A bus's heading could not end in its unit, and "thousands of kW" were kW](a-buss-heading-could-not-end-in-its-unit.md)
- [A cache under `@classmethod` missed a live run](a-cache-under-classmethod-missed-a-live-run.md)
- [Settings behind `functools.lru_cache` never reached a live run](a-cached-functions-results-missed-a-live-run.md)
- [A cached loader was skipped in a live run if another method had its name](a-cached-loader-with-a-common-name.md)
- [The members of a cell's enum lost their attributes in a live run](a-cells-enum-loses-its-attributes.md)
- [A load that moved from one of a rig's buses to another broke `agreement`](a-changeover-on-a-rig-is-called-broken.md)
- [The running judge timed an isolation that `verify` did not](a-chunks-history-forgot-a-restarted-nodes-marks.md)
- [After `%cd`, a class that used the user's own module could not run live](a-class-lost-its-module-after-chdir.md)
- [A coarse line register hid a load's step on a rig](a-coarse-line-register-hid-a-rigs-load-step.md)
- [A coarse line register let unequal shares pass](a-coarse-line-register-let-unequal-shares-pass.md)
- [From Python, a folder with a colon in its name was damaged](a-colon-in-a-folders-name-was-damage.md)
- [A crash hid the CPU of a program below a script](a-crash-hid-a-wrapped-programs-cpu.md)
- [A crash or a pause hid a live program's hang](a-crash-hides-a-hung-program.md)
- [A crash that was due in a run's last round made it inconclusive](a-crash-in-the-last-round-never-hits.md)
- [An injected `cut` was held against a node that a dying host still talked to](a-cut-counts-while-a-dying-host-lacks-it.md)
- [A host that was cut off announced an isolation, and took it along](a-cut-off-host-announced-what-it-could-lose.md)
- [A cut-off host carried a lagging cell far past its stop](a-cut-off-host-carried-a-lagging-cell-past-its-stop.md)
- [`inject` confirmed a cut that a neighbor's host never carried out](a-cut-was-confirmed-without-the-neighbors-hosts.md)
- [On a damaged folder, `report` and `gather` overwrote what could not be made again](a-damaged-folder-lost-its-last-good-report.md)
- [A host could not rejoin if its `part.json` or `run.json` was damaged](a-damaged-part-json-bars-the-rejoin.md)
- [A Dask sweep died of a policy that no island used](a-dask-sweep-died-of-an-unused-policy.md)
- [A Dask worker that lacked a file named in an option gave `held`](a-dask-worker-without-a-data-file-gave-held.md)
- [A data sheet's unit counted only in brackets](a-data-sheets-unit-needed-brackets.md)
- [Without noise, a spoofer that quoted nobody was isolated as a replayer](a-deaf-spoofer-was-taken-for-a-replayer.md)
- [A detector in Python never heard of others' isolations](a-detector-never-heard-of-others-isolations.md)
- [`--disk-budget` turned a broken `caught` into status 0](a-disk-budget-turned-a-broken-caught-into-a-pass.md)
- [A host that got SIGTERM lost its log, its rounds or its isolations](a-drained-host-lost-its-log-or-its-stores.md)
- [A share that drifted far from the aim dragged its estimate along](a-drifting-share-drags-its-estimate.md)
- [A dropped ssh connection ended the start, and Slurm's lists and ssh's aliases were refused](a-dropped-ssh-connection-ended-the-start.md)
- [Healthy voltmeters were called dead as a dark island discharged](a-fading-island-called-its-voltmeters-dead.md)
- [A failed FMU never said why](a-failed-fmu-never-said-why.md)
- [If the log's writer failed other than by its disk, a sync never returned](a-failed-log-writer-left-syncs-waiting.md)
- [An attack that only falsified the sample had told no lie](a-false-sample-was-no-lie.md)
- [A far converter's droop passed for a false voltage](a-far-converters-droop-broke-ohms-law.md)
- [A resume hid a false estimate for 200 rounds](a-resume-hid-a-false-estimate.md)
- [A healthy meter calls itself `faulty` if its only far end hides a lasting move of its bus](a-far-end-hides-a-sag-from-a-meter.md)
- [A plug-in's file ran the caller's module in a virtual run, and that module's file in a live one](a-files-helper-differed-between-the-engines.md)
- [A first mark ended the duty to leave a liar out](a-first-mark-ended-the-duty-on-a-liar.md)
- [A first sample at a limit asked for a wrong share](a-first-sample-at-a-limit-asked-for-a-wrong-share.md)
- [A link that was down half of the time switched `caught` off](a-flapping-link-switches-caught-off.md)
- [A flipped digit in `part.json` barred a rejoin](a-flipped-digit-in-part-json-barred-the-rejoin.md)
- [A rig with `float32` setpoints was blamed for gridsieve's own rounding](a-float-rig-was-blamed-for-our-rounding.md)
- [A folder of format 1 hid a lost file](a-folder-of-format-1-hid-a-lost-file.md)
- [No run was possible where folders cannot be synced](a-folder-that-cannot-be-synced-was-refused.md)
- [A spreadsheet's `#N/A` in another language made all later rows come early](a-foreign-na-shifts-the-steps.md)
- [A forged checkpoint could alter the judge's own classes](a-forged-checkpoint-could-alter-the-judge.md)
- [A detector could trust a forger in every other round](a-forger-could-be-trusted-every-other-round.md)
- [A forgery that was nearly true was called uncaught](a-forgery-that-is-nearly-true.md)
- [A forgery that worked was never due](a-forgery-that-worked-was-never-due.md)
- [A forked child that exited removed its parent's unnamed runs](a-forked-child-removed-its-parents-runs.md)
- [A frozen reading and a lie prove an end that outlasts a repair](a-frozen-reading-and-a-lie-outlast-a-repair.md)
- [A full store gave up the evidence of old, reinstated isolations](a-full-store-gives-up-old-evidence.md)
- [A gap passed for a program's trust in a broken sensor](a-gap-passed-for-a-programs-trust.md)
- [A gate failed on 0 unsafe incidents of a cause](a-gate-failed-on-0-unsafe-incidents.md)
- [A gate failed on an energy of 0](a-gate-failed-on-an-energy-of-0.md)
- [A gate on lateness passed on the virtual engine](a-gate-on-lateness-passed-without-a-clock.md)
- [A gate passed though its crash never lost the disk](a-gate-passed-though-a-crash-never-lost-its-disk.md)
- [A gate passed although its rig was gone from before its last event to the end](a-gate-passed-though-its-rig-was-gone.md)
- [A shortened gate passed although its restart never ran](a-gate-passed-without-its-restart.md)
- [A `gather` before a rejoin froze the tables of a run with a budget](a-gather-before-a-rejoin-froze-a-budgeted-run.md)
- [After a `gather` on host 1, it did not stand in for a dead host 0](a-gather-on-a-guest-kept-it-from-standing-in.md)
- [An unchanged sweep could not resume if its class used a `TypeVar`, or a set of objects](a-generic-class-bars-resuming.md)
- [A global that a cell's class names in a string was neither sent nor watched](a-global-named-in-a-string-was-not-sent.md)
- [A named column in milliohms, feet or MVA was read in its key's unit](a-grid-table-in-a-foreign-unit-was-misread.md)
- [A grid that never settled had a settling time of 0](a-grid-that-never-settled-settled-at-once.md)
- [Another host replaced a failed gate's JUnit file with a green one](a-guest-replaced-a-failed-gates-junit-file.md)
- [As a cut healed, one host was a round ahead, and a sound run was `broken`](a-healing-cut-lets-a-host-read-the-next-round.md)
- [A hijack just as another node returned drew a voltage estimate out of `range`](a-hijack-as-another-node-returns.md)
- [An injected hijack that ran was said never to have begun](a-hijack-that-ran-was-called-unbegun.md)
- [A hole in a log in which no round passed hid the rest of the run](a-hole-in-which-no-round-passed-gave-held.md)
- [A host at another's old address answered for it](a-host-answered-for-another-at-its-old-address.md)
- [A host rejoined without a confirmed event that it could have had](a-host-rejoined-before-it-had-heard-of-an-event.md)
- [A host that failed while a node restarted on a slow disk left the run inconclusive](a-host-that-failed-during-a-slow-restart-left-the-run-inconclusive.md)
- [A host that gave up announced an isolation that no verdict had](a-host-that-gave-up-announced-what-no-verdict-had.md)
- [A killed open-ended run gave 0 if a host had once left it](a-host-that-left-passed-for-a-stop.md)
- [A killed open-ended run still gave 0 if the host that left was ahead](a-host-that-was-ahead-passed-for-the-last.md)
- [A host that was replaced at a new address was never told](a-host-that-was-replaced-at-a-new-address-was-never-told.md)
- [A host that rejoined after its last round took no `stop`](a-host-without-rounds-took-no-orders.md)
- [A node with 32 links could not doubt all the far ends of its lines](a-hub-could-not-doubt-its-far-ends.md)
- [With `--spread`, a hung plant was laid to the monitor](a-hung-plant-was-laid-to-the-monitor.md)
- [A judge missed the last segments of a file that it had thinned](a-judge-missed-segments-of-a-file-that-it-thinned.md)
- [A judge that was stopped after its first answer held up the verdict for good](a-judge-stopped-late-held-up-the-verdict.md)
- [A JUnit file replaced the run's own verdict](a-junit-file-replaced-the-runs-verdict.md)
- [A mark that was kept escaped `stale`](a-kept-mark-escaped-stale.md)
- [A controller that was killed from outside took its CPU time with it](a-killed-controller-took-its-cpu-time-with-it.md)
- [Once the judge was killed, nothing was thinned and `--fail-fast` was off](a-killed-judge-left-the-budget-unwatched.md)
- [A part that a signal killed passed for a failed connection](a-killed-part-passed-for-a-failed-connection.md)
- [Host 0 on an empty disk took the run for over, though its own cell was behind](a-lagging-host-0-took-the-run-for-over.md)
- [A lagging host did not rejoin after a `stop`, so a confirmed event never happened](a-lagging-host-did-not-rejoin-after-a-stop.md)
- [Ctrl-C just after the verdict replaces the exit status](a-late-ctrl-c-replaces-the-status.md)
- [A mark that was told late replaced a newer one in the metrics](a-late-mark-replaced-a-newer-one-in-the-metrics.md)
- [On a rig that shows its setpoints late, a swing passed for a moving load](a-late-read-back-passed-for-a-load.md)
- [A reinstatement that reaches some hosts late breaks `range`](a-late-reinstatement-breaks-range.md)
- [A late replacement for host 0 called a new roll](a-late-replacement-for-host-0-called-a-new-roll.md)
- [A later order made a false isolation break `durable`](a-later-order-makes-a-false-isolation-break-durable.md)
- [A start that was killed left damage that no tape had](a-start-that-was-killed-left-damage-that-no-tape-had.md)
- [An event ended while its island was joining](an-event-ended-while-its-island-was-joining.md)
- [A trip that ran late was judged by its planned end](a-late-trip-was-judged-by-its-planned-end.md)
- [A launcher's memory grew in a long run on many machines](a-launchers-memory-grows.md)
- [Reinstating one of two liars counted the other twice](a-liar-is-counted-twice.md)
- [A node held through an overload while a liar kept its only healthy neighbor joining](a-liar-keeps-a-node-holding.md)
- [A lie was not judged if it came before the neighbor's host had heard of the hijack](a-lie-before-its-hijack-was-heard-of.md)
- [Perfect firmware broke `caught` for lies that it was never shown](a-lie-that-was-never-shown-was-due.md)
- [A live crash let a program shut down in order](a-live-crash-let-a-program-shut-down-in-order.md)
- [A live node dropped a brief lie unread](a-live-node-drops-a-lie-unread.md)
- [A live run imported a module that its class never uses, and so emptied a file](a-live-run-imports-an-unused-module.md)
- [A live run imported a class's modules in the order of their names](a-live-run-imports-modules-by-name.md)
- [A live run needed what some containers lack](a-live-run-needed-what-containers-lack.md)
- [A `load` event did nothing to a negative load that had a generation profile](a-load-event-missed-a-negative-load-under-a-profile.md)
- [A stated power that was a resistor made a swing a stir](a-load-of-another-kind-made-a-swing-a-stir.md)
- [An event that host 0 confirmed all alone was lost with its disk](a-lone-host-0-loses-its-event-with-its-disk.md)
- [After a long crash, one figure depended on where the judge's chunks began](a-long-crash-forgot-the-last-commit.md)
- [A host that was lost for good passed its islands as tested](a-lost-host-passed-an-untested-island.md)
- [The log of a host that stayed away kept a single copy](a-lost-hosts-log-kept-one-copy.md)
- [An injected reinstatement that was lost with host 0 made `durable` `broken`](a-lost-injected-reinstatement-made-durable-broken.md)
- [A lost reinstatement that no store kept made `durable` `broken`](a-lost-reinstatement-that-no-store-keeps.md)
- [A lost store passed for a kept one, if its node had written nothing in the start before](a-lost-store-passed-for-kept-after-an-idle-start.md)
- [A malformed Modbus answer printed a traceback](a-malformed-modbus-answer-printed-a-traceback.md)
- [A man in the middle did not count as an attack](a-man-in-the-middle-was-no-attack.md)
- [A mended node doubted nobody for 130 rounds](a-mended-node-doubts-nobody.md)
- [A mended node stayed `suspect` for up to 260 rounds behind a cut](a-mended-node-stays-suspect-behind-a-cut.md)
- [For 60 rounds after its sensor was mended, a node could report anything](a-mended-node-was-not-judged-at-all.md)
- [A healthy meter blamed itself as its island collapsed beside a liar](a-meter-blames-itself-in-a-collapse.md)
- [0.4.0 called a new run folder damaged](a-new-folder-had-an-old-format-number.md)
- [A node had a row in the middle of a pause](a-node-runs-a-round-inside-a-late-pause.md)
- [A node that started while its plant was away isolated nobody](a-node-without-a-sample-isolated-nobody.md)
- [From a notebook, a default of `file=sys.stderr` barred a live run](a-notebooks-stream-bars-a-live-run.md)
- [A page took its islands' records by number](a-page-took-its-islands-by-number.md)
- [A part that ssh started read a plug-in's data in the home folder](a-part-under-ssh-read-data-in-the-home-folder.md)
- [A pause while a node opened its store was called slow code, and a hang](a-pause-made-time-wait-for-a-store-to-open.md)
- [A broken sensor was `trusted` after a long pause](a-pause-outlasted-a-doubt.md)
- [A brief pause now and then hid three breaks of `durable`](a-pause-reset-three-clauses-of-durable.md)
- [A healthy meter that woke from a pause called itself `faulty` at once](a-paused-meter-blamed-itself-on-waking.md)
- [A plant that runs in bursts lets the true shares wander](a-plant-in-bursts-lets-shares-wander.md)
- [A plant that changed its folder lost the run](a-plant-that-changed-its-folder-lost-the-run.md)
- [The fresh start of a user's plant broke `safe`](a-plants-fresh-start-breaks-safe.md)
- [On Dask, a plug-in did not find the files above its folder](a-plug-in-on-dask-lacks-its-project.md)
- [A plug-in's file could not be loaded by a process with 1,024 open files](a-plug-in-with-many-open-files.md)
- [A plug-in's lock hung a live start](a-plug-ins-lock-hung-a-live-start.md)
- [A file that a plug-in had opened at import was closed in a live run](a-plug-ins-open-file-was-closed-in-a-live-run.md)
- [`pv_battery` no longer found `PV+Battery`](a-plus-between-words-hid-a-heading.md)
- [A cell's class with a private slot could not run live](a-private-slot-bars-a-live-run.md)
- [A profile that was added after `expand` erased a bus's generation](a-profile-erased-an-expanded-buss-generation.md)
- [A limit's profile in per unit was read as kW](a-profile-in-per-unit-was-read-as-kw.md)
- [A gate passed although its profile's peak fell into a host's outage](a-profiles-peak-fell-into-an-outage.md)
- [A late crash of a wrapped program was missed](a-late-crash-of-a-wrapped-program-was-missed.md)
- [A fork hangs beside another thread's matrix product](a-fork-beside-a-matrix-product-hangs.md)
- [A damaged Parquet footer aborted the command](a-damaged-footer-aborted-the-command.md)
- [A pulsing load of a user's plant was taken for ringing](a-pulsing-load-was-taken-for-ringing.md)
- [A program crashed unseen after its last answer](a-program-crashed-unseen-after-its-last-answer.md)
- [A live program got gridsieve's PYTHONPATH](a-program-got-gridsieves-pythonpath.md)
- [Under a baseline, a program's `share_error` and `lift` were 0](a-program-got-no-errors-under-a-baseline.md)
- [A program on Dask ran in the worker's folder](a-program-on-dask-ran-in-another-folder.md)
- [A program that closed its output had no time to exit](a-program-that-closed-its-output-had-no-time-to-exit.md)
- [A screening program was judged by news that it never got](a-program-was-judged-by-news-that-it-never-got.md)
- [A screening program was judged on lies that its node kept from it](a-program-was-judged-on-lies-that-its-node-withheld.md)
- [A program lost its buffered log and coverage data at a run's end](a-program-was-killed-outright-at-a-runs-end.md)
- [A program's wrong answer passed if its node had ended](a-programs-last-wrong-answer-passed.md)
- [A program's old marks were used again in its name](a-programs-old-marks-were-used-again.md)
- [Readings that ran out one after another let liars draw a voltage estimate out of `range`](a-reading-that-has-just-run-out-widens-the-range.md)
- [A rectifier and a battery at one bus became one battery](a-rectifier-became-part-of-a-battery.md)
- [A run that was refused had moved a live part, and blocked its folder for good](a-refused-run-moved-a-live-part.md)
- [A reinstated meter waited for its far ends' heartbeats](a-reinstated-meter-waited-for-a-heartbeat.md)
- [A reinstated node's older sample broke `range`](a-reinstated-nodes-older-sample-broke-range.md)
- [An injected reinstatement was put off to the end of a duty cycle, and `stop` with it](a-reinstatement-fled-before-the-bursts.md)
- [A reinstatement in a lagging cell rewrote another cell's past](a-reinstatement-rewrote-another-cells-past.md)
- [A host that rejoined just past the end never ended](a-rejoin-just-past-the-end-hung-both-hosts.md)
- [A host that rejoined skipped its islands' attack](a-rejoin-skipped-the-attack.md)
- [A relay that its own load opened again broke `agreement`](a-relays-own-load-was-blamed-on-the-controllers.md)
- [A sensor that was mended during a long transient left its node `faulty` for good](a-repair-in-a-transient-left-a-node-faulty.md)
- [A sensor that was mended out of reach broke `stale`](a-repair-out-of-reach-broke-stale.md)
- [A replaced host 0 that woke up displaced an event that all hosts had obeyed](a-replaced-host-0-displaced-a-confirmed-event.md)
- [One run got `held` and `broken`, as a replaced host voted twice](a-replaced-host-voted-twice.md)
- [A replacement and its old machine both voted](a-replacement-and-its-old-machine-both-voted.md)
- [A replacement under the old name, but at a new address, was never heard](a-replacement-at-a-new-address-is-never-heard.md)
- [A replay of a liar's first message after a restart was isolated by nobody](a-replay-that-quotes-nobody-got-away.md)
- [A restart lost the isolations that a host had not yet passed on](a-restart-lost-isolations-that-were-held-back.md)
- [A restart missed an edit just before it](a-restart-missed-an-edit-just-before-it.md)
- [A restart passed for trust in a mended node](a-restart-passed-for-trust.md)
- [A restart ran code that was edited meanwhile](a-restart-ran-code-that-was-edited-meanwhile.md)
- [A restart was dated after the node's first rows, and a sound run was `broken`](a-restart-was-dated-after-its-first-rows.md)
- [A restart went on without rounds that were backed up, and the run was `held`](a-restart-went-on-without-rounds-that-were-backed-up.md)
- [A restart whose log was lost made sound stores `broken`](a-restart-with-no-log-made-sound-stores-broken.md)
- [A host that restarted after the end forgot its vote](a-restarted-host-forgot-its-vote.md)
- [A resumed plant could pick another operating point](a-resumed-plant-picks-another-operating-point.md)
- [A resumed sweep mixed the runs of two FMUs](a-resumed-sweep-mixed-two-fmus.md)
- [A rig whose converter was at a limit was called `broken`](a-rig-at-its-limit-was-called-broken.md)
- [A converter that was turned to local mode gave status 1, not 3](a-rig-in-local-mode-blamed-the-controllers.md)
- [A rig that refused every setpoint gave status 0](a-rig-that-refuses-every-write-passes.md)
- [A rig that takes only short reads or function 6, or says "busy", could not be driven](a-rig-that-takes-fewer-requests-was-refused.md)
- [A rig whose writes are much slower than its reads got too small a slowdown](a-rig-with-slow-writes-is-not-paced.md)
- [A load step on a rig, or its stated noise, broke `agreement`](a-rigs-load-steps-and-noise-were-called-broken.md)
- [A second run was let in after a keeper was killed, or was told the wrong cause](a-rigs-reservation-had-two-gaps.md)
- [One segment that went bad on a running host's disk kept the rest of its log from every other host](a-rotten-segment-holds-up-a-log.md)
- [A setpoint that the records had rounded counted as a move](a-rounded-setpoint-counted-as-a-move.md)
- [A cached function that loads a library never ran in a live run](a-run-once-function-never-ran-in-a-live-run.md)
- [A run that ended while time was behind was called damaged](a-run-that-ended-behind-was-called-damaged.md)
- [An island could stay in a sag that overloaded every converter](a-sag-inside-wide-limits.md)
- [A node that was mended during a long pause woke up `faulty`](a-self-doubt-outlasts-a-pause.md)
- [A skip of a few rounds on a slow disk gave a false `broken` for `durable`](a-short-skip-on-a-slow-disk-is-called-broken.md)
- [Without noise, a spoof of one round was isolated as a replay](a-short-spoof-was-taken-for-a-replay.md)
- [A short stop made a sound disk a `slow_sync`](a-short-stop-made-a-sound-disk-slow.md)
- [A shortened gate passed without its later bursts](a-shortened-gate-passed-without-its-bursts.md)
- [A shortened run lost a bus's negative `load_a`](a-shortened-run-lost-a-current-source.md)
- [A shortened scenario meant another grid when it was read again](a-shortened-scenario-scaled-its-pv.md)
- [`P+` took the column `P-`, a large CSV was refused, and `check` passed a missing program](a-sign-a-quote-and-a-missing-program.md)
- [A replay of one round got away just after its sender had skipped a round](a-skipped-round-hid-a-replay.md)
- [One skipped round began the judge's count for `hold` and `stale` anew](a-skipped-round-restarted-the-clock-of-hold.md)
- [A slow converter that restarted on a false sample stayed `faulty` long after its repair](a-slow-converter-stayed-faulty-after-a-restart-and-a-repair.md)
- [On robust links, a healthy minority along a slow path leaned out of `range`](a-slow-healthy-minority-leaned-out-of-range.md)
- [A slow policy hid behind its own full socket](a-slow-policy-hid-behind-its-full-socket.md)
- [A policy gained `held` by restarting slowly](a-slow-restart-gained-held.md)
- [A rig that answered in 30 ms was never steered, and the run gave 0](a-slow-rig-was-never-steered.md)
- [A slow start failed its roll call, and `--wait` was refused](a-slow-start-failed-its-roll-call.md)
- [A node that rightly stopped moving on a slow disk broke `durable`](a-slow-sync-was-measured-short.md)
- [Behind a slow way to the plant, any break of `agreement` was inconclusive](a-slow-way-cast-doubt-on-any-break.md)
- [A write that outlasted its `disk` event by 300 rounds broke `agreement`](a-slow-write-outlasts-the-quiet.md)
- [A replacement with a small disk was admitted, and ended the run on every host](a-small-disk-rejoined-and-ended-the-run.md)
- [A drifting ammeter stayed `trusted` at a small droop](a-small-droop-hides-a-drifting-ammeter.md)
- [A small lie made a fall of the whole island a meter's own](a-small-lie-made-a-shared-fall-a-meters-own.md)
- [A small table, a device or a pipe took all memory or time](a-small-table-took-all-memory.md)
- [A long spike proved no silence](a-spike-proved-no-silence.md)
- [A large island that split had its voltage estimates apart](a-split-island-took-the-missing-for-far.md)
- [A spread run filled the disk that it was admitted to](a-spread-run-filled-the-disk-that-it-was-admitted-to.md)
- [A spread run passed its budget in silence](a-spread-run-passed-its-budget-in-silence.md)
- [With a stalled reader of the feed, only SIGKILL ended the command](a-stalled-feed-outlasted-every-signal.md)
- [A gate on settling passed firmware that never steered](a-step-that-never-settled-passed-a-gate.md)
- [A stop in the round of an injection made other hosts count as lost](a-stop-beside-an-event-made-hosts-lost.md)
- [A stop excused a frozen plant, and a run was held for events that never ran](a-stop-excused-a-frozen-plant.md)
- [A stop just after a rejoin ended the run sooner than it said](a-stop-just-after-a-rejoin-ended-sooner-than-it-said.md)
- [A `stop` that most hosts obeyed cut off events that host 0 had confirmed behind a partition](a-stop-of-most-hosts-cuts-off-confirmed-events.md)
- [A stop took back rounds that had run, and a broken run was `held`](a-stop-took-back-rounds-that-had-run.md)
- [A crash or a pause could take the round before it](a-stop-took-the-round-before-it.md)
- [A plant's process that was stopped kept the rig for a minute after the run](a-stopped-plant-kept-the-rig-for-a-minute.md)
- [A restart's process that was stopped beforehand halted time](a-stopped-spare-halted-time.md)
- [The end of a stopped cell was guessed, and feeds told of rounds that did not count](a-stops-end-was-guessed-from-the-wall-clock.md)
- [A sealed store that a crash event had emptied was named damaged](a-store-that-an-event-emptied-was-named-damaged.md)
- [`export` of a stranger's sweep wrote and read outside its folder](a-strangers-sweep-wrote-outside-its-folder.md)
- [A study's volts and kWh were not what the manual defines](a-studys-figures-were-not-as-defined.md)
- [A study's ranking did not hold on each seed](a-studys-ranking-fails-on-one-seed.md)
- [A sweep ends if a plug-in's option names its own log](a-sweep-ends-on-a-plug-ins-log.md)
- [A sweep gave up after 2 minutes without a Dask worker](a-sweep-gave-up-on-queued-workers.md)
- [A sweep imported the caller's modules again, and so emptied a file that one of them opens](a-sweep-imports-the-callers-modules-again.md)
- [A sweep lost a plug-in's random seed](a-sweep-lost-a-plug-ins-random-seed.md)
- [A sweep mixed two versions of a module in a far folder](a-sweep-missed-a-module-in-a-far-folder.md)
- [A sweep resumed after a file beside its plug-in had changed](a-sweep-missed-files-beside-its-plug-in.md)
- [A sweep needed `flock`, and any pool of workers needed `/dev/shm`](a-sweep-needed-locks-and-dev-shm.md)
- [A sweep's `auc` was biased](a-sweeps-auc-was-biased.md)
- [`export` of a sweep took other runs for the sweep's](a-sweeps-export-took-other-runs.md)
- [A sweep's worker kept what it had loaded for another run](a-sweeps-worker-kept-what-another-run-loaded.md)
- [A fast swing that beats with the rounds marks healthy converters `faulty`](a-swing-that-beats-with-the-rounds-marks-healthy-converters.md)
- [A swing that touched a constant limit counted as a stir](a-swing-that-touched-a-limit-was-a-stir.md)
- [pandapower's switch opened the wrong line, or none](a-switch-opens-the-wrong-line.md)
- [A table that contradicted its keys was read in silence](a-table-contradicts-its-keys-in-silence.md)
- [A table in SQLite passed for a log](a-table-in-sqlite-passed-for-a-log.md)
- [A test failed if any process on the machine ended as it looked](a-test-met-a-process-as-it-ended.md)
- [A test raced the end of a pause against a lie](a-test-raced-a-pauses-end-against-a-lie.md)
- [A thinned run's data set gave a sensor's label away by its nulls](a-thinned-runs-nulls-gave-a-label-away.md)
- [A healthy, tiny converter on a heavy feeder was `faulty` for good](a-tiny-converter-doubted-itself.md)
- [After Ctrl-C or a failure, `compare` and `export` left a marker that barred the next try](a-tool-that-is-cut-short-bars-its-retry.md)
- [A hijack whose value was the truth made the run inconclusive](a-true-constant-makes-the-run-inconclusive.md)
- [`Meter 2 kW (avg)` was read as multiples of the load](a-unit-after-a-meters-number-passed-unseen.md)
- [`run --hosts` and `gather` took a user's folder for a run's, and deleted or overwrote files](a-users-folder-is-taken-for-a-run.md)
- [After its host's restart, a user's plant resumed up to 0.1 s before its last row](a-users-plant-resumed-before-its-last-row.md)
- [In a live run, a view no longer followed an array that was changed after its import](a-view-is-cut-from-its-changed-array.md)
- [A wait counted twice in the wall time to an isolation](a-wait-counted-twice-in-the-time-to-isolation.md)
- [A few absurd numbers ended in a traceback, or in a run that stood still](absurd-numbers-ended-in-tracebacks.md)
- [`agreement` broke although no round was judged](agreement-broke-in-no-judged-round.md)
- [`agreement` was `held`, and passed a gate, although it was judged in no round](agreement-held-though-judged-in-no-round.md)
- [An isolation was announced, and then lost with its host](an-announced-isolation-was-lost-with-its-host.md)
- [An attack that commanded NaN counted as tested](an-attack-that-commanded-nan-counted-as-tested.md)
- [An attack that only drops messages gets no verdict](an-attack-that-only-drops-gets-no-verdict.md)
- [A routine backup of a destroyed host turned a sound run `broken` for good](an-earlier-copy-of-a-host-makes-the-run-broken.md)
- [A host from an earlier roll call was counted at a meeting](an-earlier-roll-call-counted-at-a-meeting.md)
- [An early end left stores that were newer than the run](an-early-end-left-stores-newer-than-the-run.md)
- [An emptied store of format 1 broke `durable`](an-emptied-store-of-format-1-broke-durable.md)
- [An empty datagram beside an oversized one ended a live run](an-empty-datagram-ended-a-live-run.md)
- [An event whose sync outlasted the run was in `scenario.toml`](an-event-whose-sync-outlasted-the-run-was-listed.md)
- [`converters.dynamics` did nothing to a loaded or expanded scenario](an-expanded-island-kept-its-dynamics.md)
- [An FMU never got an event that was in force at its first step](an-fmu-never-got-an-event-that-was-already-in-force.md)
- [One island's FMU ran another island's model](an-fmu-ran-another-islands-model.md)
- [An FMU that aborted lost its last message](an-fmu-that-aborted-lost-its-message.md)
- [An FMU was given values that it cannot take](an-fmu-was-given-values-that-it-cannot-take.md)
- [An FMU was never terminated, and was called after a fatal status](an-fmu-was-never-terminated.md)
- [An FMU was refused for units that it did not list](an-fmu-was-refused-for-units-that-it-did-not-list.md)
- [An FMU with a state of over 1 MiB could not run live](an-fmu-with-a-large-state-could-not-run-live.md)
- [An FMU's input was driven past its max, and the gate passed](an-fmus-input-was-driven-past-its-max.md)
- [An injected crash could pass the limit on processes](an-injected-crash-passed-the-process-limit.md)
- [An injected delay left the running judge's spikes out of date](an-injected-delay-left-the-spikes-stale.md)
- [An injected `load` event switched off a bus's generation profile](an-injected-load-erased-generation.md)
- [An injected option beyond 64 bits ended the run](an-injected-option-beyond-64-bits-ends-the-run.md)
- [A `load` event for a whole island scaled `generation_kw`](an-islands-load-event-scaled-generation.md)
- [A core that is offline shifted the others](an-offline-core-shifted-the-others.md)
- [An old mark had to stand for a fault that nobody had sampled](an-old-mark-stood-for-an-unsampled-fault.md)
- [An open-ended run "stopped after 689 of 4001 rounds"](an-open-ended-run-cited-a-length.md)
- [`inject` named a last round of an open-ended run](an-open-ended-run-named-a-last-round.md)
- ["Cause: overload" was given for an overvoltage at 4% load](an-overload-was-blamed-for-a-swell.md)
- [A sweep's `overload_a` could miss the greatest overload](an-overload-was-read-from-a-cut-list.md)
- [A replacement was not followed if its name was an ssh alias](an-ssh-alias-was-looked-up-only-once.md)
- [Another converter's steps biased an asked share, which broke `range`](another-converters-steps-biased-an-asked-share.md)
- [Any rule of a user's seemed to catch `stealth` in one round](any-users-rule-seemed-to-catch-stealth.md)
- [In an ASCII locale, a name with an accent ended the run in a traceback](ascii-locale-crashes-a-run.md)
- [`attack` and `study` failed if another island had a program](attack-and-study-fail-with-a-program-on-another-island.md)
- [`attack` lost its search when it kept a man in the middle](attack-lost-its-search-to-an-intercept.md)
- [A backup given as a PART did not give a finished run its lost store back](backup-does-not-restore-a-finished-runs-store.md)
- [A backup that sent heartbeats but did not answer was never passed over](backup-without-tcp-is-never-passed-over.md)
- [A liar could cost its neighbor six signature checks in every round, for good](bad-signatures-cost-time-for-good.md)
- [In a blackout, healthy nodes with stepped voltmeters were marked `faulty`](blackout-marks-healthy-nodes-faulty.md)
- [Brief cuts hid a mark that was never taken back](brief-cuts-hid-a-latched-mark.md)
- [Brief cuts hid a detector that trusted a broken sensor again](brief-cuts-hid-a-trusted-broken-sensor.md)
- [`build(tables, base)` raised a `TypeError`](build-refused-a-positional-base.md)
- [Bursts gave any detector a delay of 0](bursts-gave-a-detection-delay-of-0.md)
- [An attack in bursts hid a slow isolation](bursts-hid-a-slow-isolation.md)
- [Bursts of slander filled an honest node's store, and ended the run](bursts-of-slander-filled-the-store.md)
- [A detector that caught a man in the middle broke `stale`](catching-a-man-in-the-middle-broke-stale.md)
- [`caught` depended on the judge's chunks again](caught-breaks-at-a-chunk-seam-again.md)
- [`caught` was called `broken` at the seam between the judge's chunks](caught-breaks-at-chunk-seam.md)
- [`check` gave an all-clear to an island in which no node could use any other](check-clears-a-broken-graph.md)
- [`check` said that a false voltage would be named, and a lie of 5% went unnoticed](check-counts-a-line-that-may-be-empty.md)
- [`check` promised that a false voltage would be named across lines that carry no current](check-counts-lines-without-current.md)
- [`check` called a valid file bad when the temporary folder was full](check-fails-without-room-in-tmp.md)
- [`check` gave a rig the all-clear at setpoints that it may not be given](check-ignored-a-rigs-setpoint-limits.md)
- [`check` gave an all-clear that its own run denied](check-ignored-its-own-run.md)
- [`check` said that a site was inside the assumptions when its PV was dark](check-load-ignores-limits.md)
- [`check` missed a peak that no single load had on its own](check-misses-joint-peak.md)
- [`check` foresaw nothing where long delay spikes took an island out of `minority`](check-misses-long-spikes.md)
- [`check` gave an all-clear to a scenario that broke a promise after the rounds that it ran](check-passes-what-breaks-after-its-trial-run.md)
- [`check` said "The loop is stable" of an island that swung for good](check-says-stable-but-grid-swings.md)
- [In a live run, one changed object of a plug-in's module became two](class-loses-the-identity-of-its-modules-objects.md)
- [All data in a class's module was pickled and compiled, used or not](class-module-data-is-pickled.md)
- [A class failed live if it called a cached helper, and could not be assigned to a `Scenario`](class-plugin-fails-in-plain-python-use.md)
- [A class kept the globals of its first run](class-plugin-frozen-globals.md)
- [A reloaded class ran with its old code on the virtual engine](class-plugin-stale-after-reload.md)
- [In a live run, a property of an imported class got globals of its own](class-property-gets-private-globals.md)
- [A function under another name hid the globals that it used](class-run-uses-an-earlier-runs-globals.md)
- [A run in a thread could get a global that the main thread set while it started](class-runs-in-a-thread-pool-get-wrong-globals.md)
- [An imported policy that seeded its generator got unseeded numbers](class-seeded-generator-is-replaced.md)
- [`0, 100, 200` under `time` were taken for seconds](clock-times-without-a-colon.md)
- [With standard output or standard error closed, commands exited with 1](closed-output-gives-status-1.md)
- [With `step_s`, a comment that held a number delayed all later loads](comment-with-a-number-becomes-a-step.md)
- [A row that was commented out as `#east,hill` was read as data](commented-out-row-is-read.md)
- [With `step_s` and `bus_column`, a row that was commented out moved that bus's later loads earlier](commented-row-shifts-a-long-table.md)
- [A node that holds on a full disk reported a `committed` that its store no longer had](committed-differs-from-the-store-during-a-hold.md)
- [`compare` said that a current moved by up to 5 A, when another moved by 88](compare-amperes-not-greatest.md)
- [`compare` blamed an attack for a change of the control law, or of a plug-in](compare-blames-attacks-for-the-upgrade.md)
- [`compare` counted rounds that one run's island never ran](compare-counted-rounds-that-a-lost-host-never-ran.md)
- [`compare` ended in a traceback on a virtual run that was stopped](compare-fails-on-a-stopped-run.md)
- [`compare` credited a shorter run with the harm that it never reached](compare-ignores-that-one-run-is-shorter.md)
- [`compare` of a live run took an edit to a plug-in's import for the attack's harm](compare-of-a-live-run-misses-an-edited-import.md)
- [`compare` refused two runs of the same buses if one had a meter more](compare-refuses-a-site-with-a-new-meter.md)
- [`compare` refused an old baseline run whose scenario had a plug-in's options](compare-refuses-an-old-run-with-spare-options.md)
- [`compare` said that an attack moved nothing, if the run had a budget of disk](compare-saw-no-harm-under-a-disk-budget.md)
- [`compare` said that only one run broke a promise that both broke to the end](compare-saw-only-the-first-violations.md)
- [`compare` said that the run without attacks failed the gate](compare-says-the-twin-failed-the-gate.md)
- [`compare` found no difference between a grid of 750 V and one of 380 V](compare-uses-one-runs-units.md)
- [A confirmed `inject` or `stop` could be lost](confirmed-orders-are-lost.md)
- [A confirmed `stop` was lost if its host was cut off for a few seconds](confirmed-stop-is-lost.md)
- [An island swung for good where meters and converters at a limit were the majority](converters-at-a-limit-swing-the-median.md)
- [A backup that was taken during a run was judged `broken`](copy-of-a-running-run-is-called-broken.md)
- [A crash event that ended just as its host rejoined broke `durable` and `caught`](crash-that-ends-as-its-host-rejoins.md)
- [Ctrl-Z and `fg` ended a scheduled pause, and the neighbors got the blame](ctrl-z-and-fg-give-false-broken.md)
- [A daily profile was refused for lacking an hour of daylight saving](daily-profile-is-refused-as-daylight-saving.md)
- [With `run.json` damaged, `gather` took a run's own logs for another's](damaged-run-json-makes-own-logs-foreign.md)
- [A host that rejoined with a damaged store got a false `broken` for `durable`](damaged-store-at-a-rejoin-is-called-broken.md)
- [A store with a flipped bit stood against its sound backup](damaged-store-beats-its-sound-backup.md)
- [A flipped bit in a table kept `gather` from making it anew](damaged-table-blocks-its-own-repair.md)
- [A Dask worker took another version of a file that an option named by a relative path](dask-misses-a-file-beside-a-plug-in.md)
- [On Dask, a plug-in did not find the file beside it, and another version of its data went unseen](dask-worker-lacks-a-plug-ins-data.md)
- [With numbered buses and `step_s`, a row of data was taken for the header](data-row-taken-for-header.md)
- [Times without a zone lost an hour where daylight saving begins](daylight-saving-looks-like-a-gap.md)
- [A dead ammeter that reads in fine steps was named late or never on an idle converter, and was excused](dead-ammeter-in-fine-steps-is-excused-as-idle.md)
- [A dead ammeter that reads in steps stayed `trusted` on an idle island, and broke `caught`](dead-ammeter-on-an-idle-island.md)
- [Times such as 01.00 settled the decimal mark, so 25.000 W became 25 W](decimal-mark-from-clock.md)
- [A degraded node moved its setpoint when its first commit landed](degraded-node-jumps-at-first-commit.md)
- [Driven converters parted the true shares, or kept a bus outside its limits](driven-converters-part-the-shares.md)
- [`durable` was called broken if a slow write was out across the seam of two chunks](durable-breaks-at-chunk-seam.md)
- [Each burst of `stealth` made its own trials, so a live run never started](each-burst-of-stealth-made-its-own-trials.md)
- [Each reload of a false isolation was a new false alarm](each-reload-of-an-isolation-was-a-false-alarm.md)
- [The judge missed an uncaught lie by a liar that was `hijacked` already](earlier-isolation-hides-an-uncaught-lie.md)
- [A node that once told a plain lie could be isolated for readings alone, even after its reinstatement](earlier-lie-excuses-isolation-for-readings.md)
- [Empty or full batteries were laid to the controllers](empty-batteries-were-laid-to-the-controllers.md)
- [A short injected event that a frozen host missed made the whole run inconclusive](event-inside-a-host-fault-voids-the-verdict.md)
- [Every excused gap was called "stopped from outside"](every-gap-was-called-a-stop.md)
- [A truncated table made `explain` call a true isolation false, and its evidence invented](explain-blames-the-evidence-for-a-damaged-table.md)
- [`explain` called the evidence intact when a killed run's stores were all empty or garbage](explain-calls-evidence-intact-when-every-store-is-gone.md)
- [After a kill, `explain` called the last isolation of a real liar false](explain-calls-the-last-isolation-of-a-killed-run-false.md)
- [`explain` cried tampering if a host had left and rejoined, and only its first log was there](explain-cries-tampering-after-a-host-left-and-rejoined.md)
- [`explain` cried tampering after a host was lost or replaced](explain-cries-tampering-after-a-lost-host.md)
- [After a `gather` and a rejoin of host 0, `explain` said that the evidence did not stand](explain-cries-tampering-after-gather-and-rejoin.md)
- [`explain` said that a store was altered, in the moment in which a virtual run ended](explain-cries-tampering-as-a-virtual-run-ends.md)
- [`explain` cried tampering about stores that were on another host](explain-cries-tampering-while-a-spread-run-goes-on.md)
- [`explain` exited with 0 where an honest observer had isolated an honest node](explain-exits-0-on-a-false-isolation.md)
- [`explain` failed on a missing log if it ran just as a run ended](explain-fails-as-a-run-ends.md)
- [`explain` told of a lie that was never told](explain-invented-a-lie-at-a-limit.md)
- [`explain` said that a sound run had kept an isolation out of its verdicts](explain-misses-a-record-that-waited-for-the-disk.md)
- [`explain` rejected an isolation that was proven twice](explain-rejects-an-isolation-that-was-proven-twice.md)
- [`explain` cried tampering when a run was killed just after a scheduled restart on an empty disk](explain-rejects-evidence-after-a-kill.md)
- [In mid-run, `explain` took an injected liar for an honest observer](explain-trusts-an-injected-liar-while-the-run-goes-on.md)
- [`explain` said "never isolated" of a liar whose neighbors' records were all on a lost host](explain-vouches-for-stores-that-it-lacks.md)
- [`export` left a broken sensor's readings blank, which gave its label away](export-blanks-a-broken-sensors-readings.md)
- [`export` said that a plug-in attack lied when it only drove its converter](export-calls-a-driving-plug-in-a-liar.md)
- [`export` gave an honest node's reported estimates as the sent ones](export-gives-reported-estimates-as-sent.md)
- [`export` labelled a measured partition `normal`](export-labelled-a-measured-cut-normal.md)
- [`export` labelled a node `normal` while its host was down](export-labels-a-measured-crash-normal.md)
- [The export of a stopped run lacked the profile that its scenario named](export-lacks-a-stopped-runs-profile.md)
- [`export` lacks the estimates that a node sent while it was still `joining`](export-lacks-what-a-returning-node-sent.md)
- [`export` left out thinned rounds in silence](export-left-out-thinned-rounds-in-silence.md)
- [On a full disk, `export` did not say where it was writing](export-on-a-full-disk-names-no-folder.md)
- [`export` added a tap twice on a liar's link, and two taps in the wrong order](export-repeated-a-tap-wrongly.md)
- [`export` gave a share that was not sent, and called a driven converter a liar](export-wrong-sent-share-and-lying.md)
- [`--fail-fast` never ended the run of the survivor of two hosts](fail-fast-waited-for-a-backup.md)
- [One failed try to rejoin on an empty disk left host 0's folder unusable](failed-rejoin-of-host-0-seals-its-folder.md)
- [An honest site with PV on long lines did not share its load](far-bus-parts-the-shares.md)
- [A far load got less help than the last release gave it](far-load-is-left-under-its-limit.md)
- [With fewer islands than hosts, `--spread` made one mesh of all hosts](few-islands-were-spread-over-all-hosts.md)
- [Feeders with no fault had voltage estimates apart, and were called `held`](few-links-kept-the-voltage-estimates-apart.md)
- [A sweep aborted under `ulimit -v`](figures-aborted-under-an-address-limit.md)
- [Under `ulimit -f`, a live run failed with "File too large" and no cause](file-size-limit-is-not-named.md)
- [A forger that was left out all through its forgery "was never marked"](forger-left-out-in-time-is-called-never-marked.md)
- [A folder of format 1 without its claims seemed whole](format-1-without-its-claims-seemed-whole.md)
- [A frozen Dask scheduler stalled a sweep for good](frozen-dask-scheduler-stalls-a-sweep.md)
- [A run whose controllers stood still for 86% of it was "judged in 100%" and "live in real time"](frozen-run-is-real-time-and-fully-judged.md)
- [A guest's full disk was recorded as a wanted stop](full-disk-on-a-guest-is-recorded-as-a-wanted-stop.md)
- [An isolation missed the short breaks of a full disk](full-disk-with-short-breaks-breaks-caught.md)
- [Gaps falsified the time to an isolation](gaps-falsified-the-time-to-an-isolation.md)
- [`garbage` sent no wild round number by itself, as that went uncaught](garbage-sent-no-wild-round-alone.md)
- [A gate passed a run that ended before its test](gate-passes-a-run-that-ended-before-its-attack.md)
- [A `gather` before a rejoin hid an outdated disk, and the run was called `broken`](gather-before-a-rejoin-hides-an-old-disk.md)
- [`gather` believed a damaged manifest, and sealed an intact store as altered](gather-blames-a-store-for-a-damaged-manifest.md)
- [`gather --hosts --island` emptied other islands' tables if the manifest was lost](gather-by-hosts-emptied-tables-without-a-manifest.md)
- [After a kill, `durable` was called broken for isolations that had only been reinstated](gather-calls-reinstated-isolation-lost.md)
- [`gather NEW DIR` ended in a traceback while the run in `DIR` thinned its logs](gather-crashed-on-logs-that-were-being-thinned.md)
- [`gather` cut a judged run back to a `stop` that had failed, and deleted its log](gather-cuts-a-judged-run-at-a-failed-stop.md)
- [`gather NEW_DIR DIR` could not be repeated after it was interrupted](gather-elsewhere-cannot-be-repeated.md)
- [`gather NEW_DIR DIR` failed if the first island of a virtual run had not begun](gather-elsewhere-needs-island-0.md)
- [`gather` wrote and deleted through the links in a stranger's folder](gather-follows-symlinks.md)
- [After "no room", the advised `gather --hosts` filled host 0's disk](gather-hosts-filled-a-disk-that-had-no-room.md)
- [`gather --hosts` failed on all hosts but one when they shared a file system](gather-hosts-in-a-shared-folder-collides.md)
- [`gather --hosts` copied a later run's logs into a finished folder](gather-hosts-leaves-another-runs-logs-in-a-folder.md)
- [On host 0, `gather --hosts --no-tables` tripped over its own lock](gather-hosts-no-tables-tripped-over-its-own-lock.md)
- [`gather --hosts` passed a missed liar in logs of 0.3.0](gather-hosts-passed-a-missed-liar-in-old-logs.md)
- [`gather --hosts` recorded a restart that never happened](gather-hosts-turns-a-lost-host-into-a-restart.md)
- [A `gather` in a guest's own `host-K` barred that host from rejoining](gather-in-a-guests-part-bars-its-rejoin.md)
- [After one `gather` in mid-run, host 0 was refused whenever no other host answered at once](gather-in-between-bars-a-later-rejoin.md)
- [`gather NEW PART...` refused the hosts' own `--out` folders](gather-into-a-new-folder-is-refused.md)
- [With a damaged manifest, `gather --island` deleted the other islands' tables](gather-island-deleted-tables-after-damage-to-the-manifest.md)
- [`gather --island` turned the `held` of a thinned run into inconclusive](gather-island-made-a-thinned-run-inconclusive.md)
- [`gather --island` repeated the verdict of an older release](gather-island-repeated-an-older-releases-verdict.md)
- [`gather` found no run whose only part had been set aside](gather-misses-a-lone-earlier-folder.md)
- [`gather` silently never added the log of a host that had left in good order and rejoined](gather-never-adds-a-rejoined-hosts-log.md)
- [`gather --no-tables` and `--island` repeated `held` though a late host's log was broken](gather-no-tables-ignored-a-late-hosts-log.md)
- [A `gather` in mid-run barred that host from rejoining](gather-on-a-guest-bars-its-rejoin.md)
- [`gather` on another node turned a sound live run into `broken`](gather-on-another-node-spoiled-a-run.md)
- [`gather` overwrote the only verdict that covered the thinned rounds](gather-overwrote-the-whole-verdict-of-a-thinned-run.md)
- [`gather` exited with 0 and made no tables if a kept log was damaged](gather-passed-though-a-kept-log-was-damaged.md)
- [`gather` refused a host's folder that held a later run's part beside the wanted one](gather-refuses-a-part-that-a-later-run-has-used.md)
- [After a `gather` and a rejoin, a store with one torn page was replaced by its old copy](gather-rolls-back-a-torn-store-after-a-rejoin.md)
- [`gather` said that whole logs lacked segments, for a stored run with a rejoin](gather-says-that-whole-logs-lack-segments.md)
- [`gather` sealed an altered store as sound if the manifest was damaged too](gather-sealed-an-altered-store-beside-a-damaged-manifest.md)
- [`gather` sealed an altered store as sound if the manifest was damaged too](gather-sealed-an-altered-store.md)
- [`gather runs/*` overwrote a killed run's only stores with another run's](gather-takes-another-runs-stores.md)
- [`gather` replaced a sound table by a backup's damaged copy](gather-took-a-damaged-span-over-a-sound-one.md)
- [`gather` emptied a finished run that lacked one table](gather-wipes-a-finished-run.md)
- [`gather` on the wrong folder deleted the user's files, and then said that it had written nothing](gather-wrecks-a-folder-that-is-no-run.md)
- [A sweep could not resume beside a frozen class of attrs, a model of pydantic, or loguru's logger](generated-code-bars-resuming.md)
- [A generation profile erased the load of its bus](generation-profile-erases-load.md)
- [A glob in `columns` was matched against the island's name](glob-matches-island-name.md)
- [A GraphML key's default was ignored](graphml-default-is-ignored.md)
- [A GraphML link with `in_service = False` was kept](graphml-keeps-links-out-of-service.md)
- [Columns of grid tables that change the physics were dropped](grid-columns-that-change-the-physics-were-dropped.md)
- [In a loop of runs, a guest with a new `--out` joined the run that it had just left](guest-joins-the-last-run-under-a-new-out.md)
- [A reinstatement that had reached only some hosts broke `caught` and `agreement`](half-delivered-reinstate-gives-false-broken.md)
- [A healthy meter called itself `faulty` after a load drop, beside a small steady `spoof`](healthy-meter-blames-itself-after-a-load-drop.md)
- [A hijack of a node that was down throughout gives status 0](hijack-that-never-happened-exits-0.md)
- [An honest island with slow converters swung by 6% for good](honest-island-swings-for-good.md)
- [One bad bit in host 0's log left the run inconclusive, though a guest had the copy](host-0-did-not-fetch-its-bad-segment-again.md)
- [Host 0 told of a break from after a stop, and then said `held`](host-0-told-news-from-after-a-stop.md)
- [Host 0's feed lacks the news of a late log, and some planned faults](host-0s-feed-lacks-late-news.md)
- [Hosts gave up on one whose start was still getting further](hosts-gave-up-on-a-slow-start.md)
- [Two hosts kept each other waiting for a third that had died](hosts-kept-each-other-waiting-for-a-dead-one.md)
- [Hosts ran different builds of a program](hosts-ran-different-builds-of-a-program.md)
- [Hosts that started together on a shared file system refused their own new folder](hosts-started-together-refuse-a-new-folder.md)
- [Hosts with different processors isolated honest nodes for a "wrong setpoint"](hosts-with-different-cpus-isolate-honest-nodes.md)
- [Hosts without their plant read messages of later rounds, and sound runs were `broken`](hosts-without-their-plant-read-the-future.md)
- [`spoof` with a voltage of 1,000 ended the run with a traceback](huge-spoof-crashes-the-run.md)
- [Under an ignored SIGCHLD, a plug-in failed and a killed keeper passed for a finished one](ignored-sigchld-hides-a-dead-keeper.md)
- [An option of `inf` ended a run whose parts host 0 started](infinite-option-fails-on-started-hosts.md)
- [`inject` and `stop` hung on a suspended run, and were obeyed after Ctrl-C](inject-and-stop-hung-on-a-suspended-run.md)
- [`inject` confirmed an event whose rounds were over](inject-confirmed-an-event-that-was-over.md)
- [`inject` was confirmed before another host had it, though all answered](inject-was-confirmed-on-a-stale-connection.md)
- [An injected crash or pause that never reached its host made the run inconclusive](injected-crash-in-a-partition-is-inconclusive.md)
- [In a scenario with many events, an injected event began after its recorded round](injected-cut-starts-late-in-a-long-scenario.md)
- [An injected hijack that spanned a scheduled reinstatement gave false "false isolations"](injected-hijack-meets-scheduled-reinstate.md)
- [`inject` took a load that made the folder's scenario unusable](injected-load-cannot-be-repeated.md)
- [An injected reinstatement came 150 rounds late, and the controllers got the blame](injected-reinstate-arrives-late.md)
- [A reinstatement that was injected during a partition made a sound run `broken`](injected-reinstate-in-a-partition-gives-false-broken.md)
- [Unix times under `timestamp_15min` were read as minutes](interval-in-a-time-heading-is-taken-for-its-unit.md)
- [A liar that all its neighbors isolated was reported as out of reach](isolated-liar-called-out-of-reach.md)
- [A node that all its neighbors had isolated was counted as `uncaught`](isolated-node-is-counted-as-uncaught.md)
- [Isolating a node with an attacked actuator broke `caught`](isolating-an-attacked-actuator-broke-caught.md)
- [An isolation made within 50 rounds after a reinstatement could be lost unseen](isolation-after-an-order-is-never-checked.md)
- [A way to the plant that jittered, or took just under 2.5 rounds, gave a false `broken`](jittery-way-to-a-plant-is-called-broken.md)
- [The status `joining` and a man in the middle excused too much](joining-and-a-tap-excused-too-much.md)
- [The judge said nothing if an isolation was lost within 50 rounds of being made](judge-misses-an-isolation-lost-soon-after-it-was-heard.md)
- [A refusal's JUnit file blocked the corrected command](junit-blocks-the-run-folder.md)
- [The JUnit file failed a bound that the gate left open](junit-failed-an-inconclusive-gate.md)
- [`--junit` overwrote any file that began with `<`](junit-overwrites-html.md)
- [A green JUnit file outlived a refused command](junit-stays-green-after-a-refused-command.md)
- [A job that was refused for `ulimit -v` left an earlier green JUnit file](junit-stays-green-after-a-refused-limit.md)
- [After a kill, a store with a newer isolation "lacked the reinstatement"](kill-after-a-second-hijack-is-called-broken.md)
- [A controller that was killed by hand before its host's first round made the run inconclusive](kill-before-a-hosts-first-round-is-inconclusive.md)
- [A kill just after a scheduled restart on an empty disk was judged `broken`](kill-just-after-a-wiped-restart-is-called-broken.md)
- [After a killed `gather` and a rejoin, the next `gather` put stale stores over the live ones](killed-gather-rolls-back-live-stores.md)
- [Beside a large converter with a dead ammeter, the others took hundreds of rounds to restore the mean](large-converter-with-a-dead-ammeter-holds-the-mean-off.md)
- [A late `cut` was recorded from when its named node had it, though its neighbors carry out half of it](late-cut-is-in-force-at-one-end.md)
- [A pause that began under a late crash kept its planned round](late-fork-server-gives-false-broken.md)
- [A hijack that came late was recorded a round after its first lie](late-injected-hijack-is-called-a-false-isolation.md)
- [An injected load that reached its plant late broke `agreement`](late-injected-load-gives-false-broken.md)
- [A late `pause` or `crash` replayed the steps that its node had taken meanwhile](late-pause-replays-a-crash.md)
- [A refused `stop` got through after a partition, and erased a confirmed event and a broken promise](late-stop-erases-confirmed-events.md)
- [An attack that nobody noticed was reported as isolated, if the node was hijacked again later](later-isolation-credited-to-earlier-hijack.md)
- [An intact run was called damaged because its folder's name was not UTF-8](latin-1-folder-name-is-called-damage.md)
- [With `--data`, a guest that had left a run by Ctrl-C refused the next run](left-guest-refuses-the-next-run-with-data.md)
- [One round's pause of a liar switched `caught` off for the rest of the run](liar-pause-voids-caught.md)
- [A hijack that told no lie made a sound run inconclusive](liar-that-was-down-makes-the-run-inconclusive.md)
- [A liar counted as `uncaught` because a neighbor's log ended with its host](liar-uncaught-because-a-log-ends.md)
- [The verdict said "Liars: 2, of which 1 not isolated" where nobody was isolated](liars-line-counts-events-against-nodes.md)
- [Liars that are down made a false majority with a new liar](liars-that-are-down-make-a-majority.md)
- [A package from `pip install --target` was taken for the user's own code](library-outside-site-packages-is-taken-for-the-users.md)
- [One broken line sensor, toward a bus without a converter, drove the grid unsafe for good](line-sensor-to-a-plain-bus-works-the-filter.md)
- [A column `cables` divided each resistance, unasked](lines-cables-divide.md)
- [A column that the scenario named lost to one that was guessed](lines-named-column-loses.md)
- [A live run of a class lacked changes that Python keeps outside a `__dict__`, and undid deletions](live-class-misses-hidden-state-and-deletions.md)
- [The live page lifted an isolation whose neighbors were paused, and counted four silent nodes for one](live-page-miscounts-nodes.md)
- [The live page said "Live" of a dead run, and "ended" of a running one](live-page-says-live-of-a-dead-run.md)
- [The live page sent a hijack again on Enter, and crashed a node for too short a time](live-page-sends-what-was-not-asked.md)
- [The live page offered its buttons before the run had started](live-page-took-clicks-before-the-run-began.md)
- [The live page followed a guest on the same machine, and lacked its proofs](the-live-page-followed-a-guest.md)
- [Lives that were too short to join added up, and broke `caught`](lives-too-short-to-join-broke-caught.md)
- [A `load` event still erased a generation profile if the bus had a `load_factor`](load-event-erases-generation-beside-a-factor.md)
- [A `load_factor` for `all` scaled a generation profile](load-factor-for-all-scales-a-generation-profile.md)
- [A load step on resistors made full converters give more than their limit, often for good](load-step-on-resistors-latches-an-overdraw.md)
- [A host that had lost its disk fetched its log back from only one backup](log-is-fetched-back-from-one-backup-only.md)
- [Logs that were on the disk already were counted as still to come](logs-on-the-disk-were-counted-twice.md)
- [The only healthy converter had to hold, and was blamed for the mean voltage](lone-healthy-node-is-not-excused-as-must-hold.md)
- [A list in `columns` was refused for a table with a row for each time and meter](long-table-list-refused.md)
- [Losses in a run's last rounds were not measured](losses-in-a-runs-last-rounds-were-not-measured.md)
- [One missed heartbeat elsewhere hid 16 s of a lost log](lost-log-goes-unseen-beside-a-missed-beat.md)
- [A few lost long datagrams counted as one long cut](lost-long-datagrams-joined-into-one-long-cut.md)
- [A log with a hole made a sound restart `broken`](lost-rows-make-a-restart-broken.md)
- [A low `ulimit -v` made a run hang or crash](low-shell-limits-hang-or-crash.md)
- [A stranger's manifest made `verify` read any file, or never end](manifest-makes-commands-read-any-file.md)
- [Many liars put estimates outside the range, and the judge excused it](many-liars-broke-range-inside-f.md)
- [With many links at each node, the mean voltage rang past round 200](many-links-make-the-voltage-ring.md)
- [The manual's table of marks had `suspect` before `faulty`, and the controller the reverse](marks-table-order-is-wrong.md)
- [Mass slander delayed leaving out a true liar](mass-slander-delays-an-exclusion.md)
- [Meters in a minority kept their share estimates apart](meters-in-a-minority-ignore-their-error.md)
- [With `time_format = "%M:%S"`, minute 24 was read as the next day](minute-24-is-taken-for-midnight.md)
- [`00:01.5` was read as 60.5 s, and `disabled = on` as in service](minutes-and-seconds-were-read-as-hours.md)
- [A host that missed a `stop`, and then met a scheduled lossy crash, gave a false `broken`](missed-stop-and-a-later-lossy-crash-break-durable.md)
- [Three more tables with one plain reading were refused](more-tables-that-the-release-read-are-refused.md)
- [With `step_s`, most tables with the newest row first still ran backward](most-newest-first-tables-still-ran-backward.md)
- [Any `multiply` silenced the check of a heading's unit](multiply-hides-a-headings-unit.md)
- [Naming a bus's column dropped another, and made a row of units count for nothing](named-column-drops-other-units.md)
- [Native calls hid their failures](native-calls-hid-their-failures.md)
- [A new run ran no round, and returned the previous run's verdict](new-run-returns-the-old-runs-verdict.md)
- [The next run continued the last one, if a guest had left that before its end](next-run-continues-the-last-one-after-a-guest-left.md)
- [Old versions of NumPy and PyArrow were accepted, and crashed after the work was done](no-lower-bounds.md)
- [After `--no-tables`, the advice named a destroyed host and not its backups](no-tables-named-a-dead-host-as-the-keeper-of-its-log.md)
- [With noisy or coarse ammeters, the share estimates of a quiet island parted](noisy-ammeters-part-the-estimates.md)
- [A process went on running the old version of a module, if its package had native code](old-code-beside-native-code.md)
- [A host that was restored from a snapshot was called `broken`, if a crash event had wiped its stores in between](old-disk-after-a-wiping-crash-is-called-broken.md)
- [A replaced host's old disk put its stale stores over the final ones](old-disk-overwrites-the-final-stores.md)
- [A part left from an earlier run, in which the machine had another index, voided the next run](old-guest-folder-voids-the-next-run.md)
- [Host 0 on an outdated disk gave an event's number out twice, and a sound run was `broken`](old-host-0-reuses-an-event-number.md)
- [One step to nearly full load kept an island in a sag for 50 rounds](one-heavy-step-sags-without-a-cause.md)
- [At a fixed pace, one wait of 11 rounds for a core made a run inconclusive](one-long-wait-at-a-fixed-pace.md)
- [One missed answer of a rig, before round 0, was bad input](one-missed-answer-of-a-rig-was-bad-input.md)
- [One store that was set back gave `disk=old` for its whole host](one-old-store-made-its-whole-host-old.md)
- [A pause of one round in a forgery switched `caught` off](one-round-gap-still-voids-a-forgers-duty.md)
- [One round outside the assumptions switched `caught` off for a liar for good](one-round-outside-assumptions-voids-caught.md)
- [One slow link in short spikes switched `agreement` off for its whole island](one-slow-link-switches-agreement-off.md)
- [One global that could not be pickled dropped every changed global, in silence](one-unpicklable-global-drops-all-changes.md)
- [Only an island's last absence counted](only-an-islands-last-absence-counted.md)
- [A stopped open-ended virtual run exited with 0, although its attacked island never ran](open-ended-virtual-run-holds-without-its-islands.md)
- [Options with numbers for keys ran as given, but were recorded with strings](options-with-number-keys-were-recorded-as-others.md)
- [Ordinary exports were refused, and no key helped](ordinary-exports-were-refused.md)
- [The outside check called an isolation lost after an order that reached one host late](outside-check-fails-a-late-reinstatement.md)
- [With `verify --outside`, a gap of one round turned `broken` into `held`](outside-gap-of-one-round-excuses-agreement.md)
- [An overload beside a large compromised converter was laid to the controllers](overload-beside-a-broken-sensor-has-no-cause.md)
- [Code that overran one round in eight was called real time](overruns-were-called-real-time.md)
- [A bus table far past the limit was read whole before it was refused](oversize-table-memory.md)
- [Some of the user's own modules were taken for libraries](own-modules-were-taken-for-libraries.md)
- [Pages left runs, variants and incidents out in silence](pages-left-things-out-in-silence.md)
- [The report and the live page showed things that the records do not say](pages-mislead.md)
- [A line that only a pandapower switch opens stayed closed](pandapower-switch-is-ignored.md)
- [A Parquet profile with a column of bytes ended in a traceback](parquet-bytes-traceback.md)
- [A Parquet column of durations was read as seconds, whatever its unit](parquet-duration-unit.md)
- [A gap mark in a single-precision Parquet column became 100 kW of generation](parquet-float32-missing-ignored.md)
- [Parquet ignored `decimal` for text, and lost an evenly spaced index](parquet-ignored-decimal-and-a-range-index.md)
- [Parquet's text of another type lost its decimal mark](parquet-text-of-another-type-lost-its-decimal-mark.md)
- [A PART with some of the logs kept `gather` from restoring a store](part-with-logs-blocks-store-restore.md)
- [A pause over a crash, both begun while the host was away, made the run inconclusive](pause-over-a-crash-at-a-rejoin-is-inconclusive.md)
- [A plain `kill` of one controller ended the whole run](plain-kill-of-a-controller-ends-the-run.md)
- [A policy's fields were missing from an attack's message, and from `previous` after a restart](plugin-fields-are-missing-from-some-messages.md)
- [A plug-in that popped an option got it on one node, or on none](plugin-options-are-shared.md)
- [An attack's `Options` with postponed annotations crashed the run](plugin-options-future-annotations.md)
- [Over ssh, a plug-in that printed ended the run as soon as host 0 died](plugin-print-ends-the-run-when-host-0-dies.md)
- [A plug-in with its own `prepare` turned off the proof of a replay](prepare-turned-off-the-replay-proof.md)
- [A path with `..` was looked for beside a link, not beside its target](program-path-through-symlink.md)
- [`progress.broken` was never called for a break in a run's last rounds](progress-missed-the-last-breaks.md)
- [Prometheus saw no increase at the first fault or mark of a kind](prometheus-missed-the-first-fault.md)
- [While most converters were at a limit, an honest island swung by 4% for good](pv-at-night-makes-the-island-swing.md)
- [With dynamics, PV drove a grid of 750 V to 13,900 V](pv-drove-a-dynamic-grid-to-kilovolts.md)
- [PV gave more than the sun had, and held a swell for good](pv-was-a-fixed-current.md)
- [A host that rejoined quickly was said to have run while it was dead](quick-rejoin-is-called-lost-rows.md)
- [With long rounds, a host that rejoined at once made the run inconclusive](quick-rejoin-with-long-rounds-is-inconclusive.md)
- [`range` was not judged for 60 rounds after the assumptions returned, and an estimate needed 30](range-rests-too-long-after-the-assumptions-return.md)
- [`Run.table` gave a damaged table short, and `compare` passed over what it could not read](readers-passed-over-damage.md)
- [Healthy readings ran out on long, slow paths, and liars drew the voltage out of `range`](readings-run-out-on-slow-paths.md)
- [Real packet loss between hosts gave a false `broken` for `caught`](real-packet-loss-gives-false-broken-caught.md)
- [A refused host 0 left its `scenario.toml` behind, now and then](refused-host-0-leaves-its-scenario.md)
- [In a live run, reinstating one of a liar's f + 1 accusers gave a false `broken` for `caught`](reinstated-accuser-gives-false-broken-caught-live.md)
- [A healthy node was `faulty` for one more round after the liars beside it were reinstated](reinstated-liars-leave-a-self-doubt.md)
- [Reinstating an honest accuser broke `caught`](reinstating-an-honest-accuser-breaks-caught.md)
- [Reinstating one liar while its accomplice is down makes a sound run inconclusive](reinstating-one-liar-while-its-accomplice-is-down-exits-3.md)
- [Reinstating the two liars beside a node broke `stale`](reinstating-two-spoofers-breaks-stale.md)
- [After `gather --hosts`, a host said that it had rejoined, and ran no round](rejoin-after-gather-hosts-runs-no-round.md)
- [A host that rejoined after a thousand injections missed its first rounds](rejoin-after-many-injections-is-inconclusive.md)
- [One try to rejoin on a full disk ended the run on every host](rejoin-on-a-full-disk-ends-the-run.md)
- [A host that rejoined on an outdated disk was judged as if it had kept everything](rejoin-on-an-old-disk-is-called-broken.md)
- [A host that rejoined with another secret dropped its isolations](rejoin-with-another-secret-drops-isolations.md)
- [With `step_s`, a repeated header of numbered buses was read as values](repeated-header-of-numbered-buses-is-a-step.md)
- [Repeated steps to nearly full load broke `safe` without a cause](repeated-heavy-steps-break-safe.md)
- [The folder of a replaced host that had run on overwrote the final stores](replaced-host-that-ran-on-overwrites-final-stores.md)
- [A replacement that joined after a `stop` made `explain` say that the evidence does not stand](replacement-after-a-stop-makes-explain-cry-tampering.md)
- [A replacement for host 0 gave two injected events one number](replacement-host-0-reuses-an-event-number.md)
- [The controller under a replaying malware isolated its honest neighbors](replayer-isolates-its-honest-neighbors.md)
- [The report called a stopped run of format 1 damaged](report-calls-a-stopped-old-run-damaged.md)
- [A report was green over a failed gate, and showed zeros for a damaged run](report-hides-what-the-verdict-says.md)
- [`report --figures` failed on a name with an emoji, and a narrow page lost its keys](report-labels-are-cut-badly.md)
- [A long report drew an isolation before its hijack, and a peak in the wrong round](report-merges-rounds-into-falsehoods.md)
- [Restarting a node that had been hijacked and reinstated by `inject` ended the run](restart-after-injected-reinstate-kills-the-run.md)
- [A restart just after its plant's host had died gave a false `broken` for `durable`](restart-just-after-the-plant-stops-is-called-broken.md)
- [A restart on a slow disk made the whole run inconclusive](restart-on-a-slow-disk-is-inconclusive.md)
- [A restart that hung on its disk until the run's end was excused in silence](restart-that-never-ends-is-excused-in-silence.md)
- [After one liar was reinstated, a restarted accomplice ran its attack twice](restarted-accomplice-lies-twice.md)
- [A write that timed out reached the rig after its setpoints were put back](rig-late-write-after-restore.md)
- [One offline converter kept all later ones from getting their setpoints back](rig-one-unit-blocks-restore.md)
- [A forked child of the caller held the restore up](rig-restore-waits-for-forked-process.md)
- [A second run on four of a rig's five converters was not refused](rig-second-run-other-registers.md)
- [A rig that answered in 5 ms got a setpoint only every few hundred rounds](rig-slow-answers-starve-setpoints.md)
- [A rig that read its setpoints back rounded was never steered](rig-that-rounds-setpoints-is-never-steered.md)
- [Two runs on one rig left it at the first run's setpoints](rig-two-runs-leave-wrong-setpoints.md)
- [Ctrl-C during a failing restore gave status 0 and a green JUnit file](rig-unrestored-exit-0.md)
- [A ROC dropped infinite scores](roc-drops-infinite-scores.md)
- [A ROC left out the liars of runs without a score](roc-drops-runs-without-scores.md)
- [A ROC took scores of honest messages for scores of lies](roc-scores-honest-messages-as-lies.md)
- [Rounded records broke `range` for an honest converter at its limit](rounding-broke-the-asked-share.md)
- [Rows whose id was `#1` were left out if another row had no `#`](rows-with-a-hash-id-are-dropped.md)
- [A plug-in's `rule` that read `setpoint_before` made all honest nodes isolate each other](rule-reading-setpoint-isolates-honest-nodes.md)
- [`run --hosts` overwrote the folder of a killed run on one machine](run-hosts-spoils-a-killed-runs-folder.md)
- [After `os.chdir`, a `Run` said that it had no tables](run-loses-its-folder-after-chdir.md)
- [Runs in two threads undid each other's globals](runs-in-two-threads-mix-their-plug-ins.md)
- [A sag that the controllers made was excused as `overload`](sag-is-excused-as-overload.md)
- [With the same `--timeout` on every host, a host's log was never collected](same-timeout-on-all-hosts-gives-a-false-all-clear.md)
- [`gather --island` and a second `verify --outside` dropped saved faults](saved-outside-faults-were-dropped.md)
- [`scaling` left a resistive load as it was](scaling-skips-load-ohm.md)
- [`screen` accused an autoranging meter](screen-accused-an-autoranging-meter.md)
- [`screen` accused ideal sensors in a run's own export](screen-accused-ideal-sensors.md)
- [`screen` passed over a logged line in silence](screen-passed-over-a-line-in-silence.md)
- [`screen` took gaps and marks for readings](screen-read-gaps-as-readings.md)
- [`screen` cut names short, and refused plain headings](screen-split-headings-blindly.md)
- [`screen` misjudged slow, mixed and coarse clocks](screen-took-one-rate-for-all.md)
- [`screen` misjudged rounded readings](screen-took-one-resolution-for-all.md)
- [A loaded island never left its start-up sag](screened-never-leaves-start-up-sag.md)
- [`sweep` and `attack` on a rig's scenario gave 3, not 2](searches-on-a-rig-give-3.md)
- [A second `gather` replaced good tables with smaller ones after a log was damaged](second-gather-destroys-intact-tables.md)
- [A second `gather` sealed a store that had been replaced by a later one](second-gather-vouches-for-a-replaced-store.md)
- [A second `gather` sealed lost and altered stores into a new manifest](second-gather-vouches-for-lost-stores.md)
- [A second hijack erased the plain lie of `spoof` with `spare`, and `caught` was called broken](second-hijack-erases-a-spoofs-plain-lie.md)
- [A bus's generation vanished when its scenario was read again](second-reading-erases-generation.md)
- [A second run on other hosts took over a running one](second-run-ousts-host-0-of-the-first.md)
- [Healthy nodes were `faulty` while their plant was away](self-doubts-needed-samples-to-run-out.md)
- [Beside `--policy`, an island's policy that was set by name was dropped](set-island-policy-by-name-is-dropped.md)
- [`--set KEY=unset` with a misspelled key did nothing](set-unset-ignores-an-unknown-key.md)
- [Two `--set event.N=unset` removed an event that was not named](set-unset-removes-the-wrong-entry.md)
- [`settling` charged a load step with a `limit` event that came 700 rounds later](settling-runs-on-past-a-limit-event.md)
- [A short crash whose kill came late lasted no round, and gave a false `broken`](short-crash-killed-late-gives-false-broken.md)
- [A power loss could take all of a virtual run whose islands were short](short-islands-were-never-synced.md)
- [Real syncs of 6 to 10 rounds gave a false `broken` on `caught`](short-slow-syncs-give-false-broken.md)
- [A scheduled loss of a disk just before its host died gave a false `broken` for `durable`](short-wipe-in-a-hosts-last-moments-is-called-broken.md)
- [The test of a closed terminal hung under `nohup`](sighup-test-hangs-under-nohup.md)
- [A crash, kill or stop of a controller whose disk hung made the run inconclusive](signals-on-a-hung-disk-are-inconclusive.md)
- [SIGTERM to the whole job killed an FMU, which was then blamed](sigterm-to-the-job-killed-an-fmu.md)
- [A few skipped rounds hid a slow sync, and `caught` was falsely broken](skipped-rounds-hid-a-slow-sync.md)
- [Slander kept a wiped node from getting its isolation back in time](slander-delayed-a-wiped-nodes-isolation.md)
- [Slow code in a thread or a child passed for real time](slow-code-hid-in-the-background.md)
- [Slow code just after a freeze passed for the thaw](slow-code-passes-for-a-thaw.md)
- [Slow converters on a feeder no longer shared within 200 rounds](slow-converters-on-a-feeder-share-late.md)
- [A slow disk on the backup host left half of another host's log uncopied](slow-disk-on-the-backup-loses-seconds-of-log.md)
- [A scheduled slow disk outlasted its delay while the pace rose](slow-disk-outlasts-its-delay-as-the-pace-rises.md)
- [A steady delay between hosts broke `agreement`, and the controllers got the blame](slow-network-between-hosts-breaks-agreement.md)
- [A program that needed 0.3 s to start made every restart of its node inconclusive](slow-starting-program-spoils-a-restart.md)
- [With a fixed `--slowdown`, a slow way to the plant made a run inconclusive that should hold](slow-way-to-a-plant-at-a-fixed-pace-is-inconclusive.md)
- [Six small faults around a run folder](small-faults-around-a-run-folder.md)
- [Five small faults of a live run](small-faults-of-a-live-run.md)
- [`compare` gave advice that it refused, and `--json` printed control characters](small-faults-of-compare.md)
- [Very noisy voltmeters at a steep droop made the mean voltage swing](smoothed-voltmeters-make-the-mean-swing.md)
- [The stores of a host's old snapshot kept those of its real disk out](snapshot-stores-shadow-the-real-disk.md)
- [Some locales' clock times were refused, with wrong advice](some-locales-clocks-were-refused.md)
- [A unit that a heading spelled another way was passed over](spelled-units-in-headings-pass-unseen.md)
- [A spike that a link's own delay took over 10 rounds was no measured fault](spike-on-a-slow-link-is-not-measured.md)
- [An island that was cut into halves wandered out of its voltage limits](split-island-wanders-out-of-its-limits.md)
- [`--ssh` with an open quote gave a traceback, and `~` in `--remote-python` was not expanded](ssh-options-with-a-quote-or-a-tilde.md)
- [In an open-ended run, a part that got SIGTERM was never started again](ssh-part-of-an-open-ended-run-stays-dead.md)
- [While its terminal took no output, a live run logged nothing](stalled-terminal-stops-the-log.md)
- [`stealth` told lies that it had not tried, so a weak detector held](stealth-told-lies-that-it-had-not-tried.md)
- [`stealth` crashed a detector, or hardly lied to it](stealth-tries-its-lies-in-an-impossible-grid.md)
- [A detector that keeps state in its hooks seems to catch `stealth`](stealths-trials-call-only-some-hooks.md)
- [The trials of `stealth` failed a live roll call](stealths-trials-failed-a-roll-call.md)
- [With `step_s`, a row of gaps moved all later loads earlier](step-rows-gap-shifts.md)
- [`stop` did not reach a run that had begun before an upgrade](stop-did-not-reach-a-run-from-before-an-upgrade.md)
- [A `stop` in the round of an `inject` dropped the confirmed event](stop-drops-a-confirmed-event.md)
- [With `--data`, `stop DIR` on a guest said that no run was going on](stop-on-a-guest-fails-with-data.md)
- [A `stop` while a host was frozen listed the sound hosts as lost](stop-while-a-host-is-frozen.md)
- [`gather` turned a stopped run of 309 rounds into one of 900](stopped-run-goes-on-when-a-host-returns.md)
- [In a stopped run, `export` and `report` paired islands with other islands' records](stopped-run-mixes-up-islands.md)
- [After about 4,100 reinstatements, a restart on an empty disk ended the run](store-full-after-many-reinstatements.md)
- [A run's folder could not be compared or run again if its file had options for another policy](stored-scenario-with-spare-options-is-refused.md)
- [Hosts on one machine chose a slowdown with no room, and the storm was inconclusive](storm-on-loopback-hosts-is-inconclusive.md)
- [`study` gave no result for a site with a controller that is down](study-aborts-if-a-node-is-down.md)
- [`study` gave opposite advice on two seeds of one site](study-advice-rests-on-luck.md)
- [`study` counted kWh in the run's seconds](study-counted-kwh-in-the-runs-seconds.md)
- [`study` measured harm against the wrong limits](study-counts-amperes-over-the-limit-as-over-rating.md)
- [`study` denied a clear lead, through a chain of close calls](study-denies-a-clear-lead-through-a-chain.md)
- [`study` refused its own `prices.csv` if a bus was named `-T1`](study-refuses-own-prices.md)
- [A gap in one of several summed columns threw away the others' readings](sum-gap-freezes-all.md)
- [A sweep of a class never resumed if its module held an unused clock reading or generator](sweep-class-no-resume-unused-import.md)
- [A sweep's figures gave wrong reasons, and one colour two meanings](sweep-figures-mislead.md)
- [A sweep mixed two versions of a plug-in in one table](sweep-mixes-edited-plugin.md)
- [A sweep ran the caller's old module, and recorded the edited file's digest](sweep-stale-imported-helper.md)
- [A sweep with a class never resumed in a new process](sweep-with-class-cannot-resume.md)
- [Six tables with one plain reading were refused](tables-that-the-release-read-are-refused.md)
- [A test could skip in CI for want of a program](tests-could-skip-in-ci.md)
- [Five tests hoped for a prompt machine or a free port](tests-hoped-for-a-prompt-machine.md)
- [`fg`, a minute after the run's planned end, could give "the simulator failed"](thaw-after-the-end-is-a-simulator-failure.md)
- [The advice for some times did not work](the-advice-for-times-did-not-work.md)
- [The `gather` that a run on several hosts advised was refused](the-advised-gather-for-several-hosts-was-refused.md)
- [The advised `ulimit -u` left out the processes for restarts](the-advised-process-limit-left-out-spares.md)
- [Stretching rounds for a late controller cost Tarnvale its real time on an idle machine](the-brake-ends-real-time-too-soon.md)
- [The `cooperative` baseline collapsed with no attack at a round of 25 ms](the-cooperative-baseline-collapsed-at-a-longer-round.md)
- [The CPU figure left out a program's CPU, so a gate on it passed any firmware](the-cpu-figure-left-out-programs.md)
- [The example program isolates a node whose sensor is mended](the-example-program-isolates-a-mended-node.md)
- [The feed dropped a second fault of one kind, node and round](the-feed-dropped-a-second-fault-of-a-kind.md)
- [After a rejoin, the feed told of planned faults that never began](the-feed-told-of-faults-that-never-began.md)
- [The fuzzer broke an ammeter that a meter does not have](the-fuzzer-broke-a-meters-ammeter.md)
- [The test of a launcher's growth counted a backup's connections](the-growth-test-counted-a-backups-connections.md)
- [The running judge waited for a host that it knew to be lost](the-judge-waited-for-a-lost-host.md)
- [The judge's allowances were wider than their reasons](the-judges-allowances-were-wider-than-forced.md)
- [The limit against forged folders refused sound runs, also those of 0.4.0](the-limit-on-strangers-folders-refused-sound-runs.md)
- [The live page announced a hijack again, and a report hid the attacked island](the-live-page-announced-a-hijack-again.md)
- [The live page did not count a hijacked node that nobody hears as silent](the-live-page-did-not-count-a-cut-liar-as-silent.md)
- [The live page hid trouble](the-live-page-hid-trouble.md)
- [The live page lifted an isolation that no neighbor had](the-live-page-lifted-what-nobody-had.md)
- [The live page missed a dead host, and took living ones for silent](the-live-page-misjudged-which-hosts-send.md)
- [The page confirmed an event, and did not say that its host was silent](the-page-confirmed-an-event-that-a-silent-host-lacked.md)
- [The page of a cut-off host showed a break that was then lost](the-page-showed-what-no-backup-had.md)
- [`message.reference` followed a broken sensor](the-reference-followed-a-broken-sensor.md)
- [The virtual repeat of a live run lacked its measured faults](the-repeat-lacked-the-measured-faults.md)
- [The report of an untouched run said that evidence was altered](the-report-called-a-false-isolation-altered-evidence.md)
- [The report led with the mildest incident, and labelled events that were over](the-report-led-with-the-mildest-incident.md)
- [The running judge read rounds that it no longer had](the-running-judge-read-rounds-that-it-lacked.md)
- [On busy cores the judge starved, and `--fail-fast` came late](the-running-judge-starved-on-busy-cores.md)
- [The runs of a sweep drew the same numbers from NumPy](the-runs-of-a-sweep-drew-alike-from-numpy.md)
- [The second checker differed from the promises in four places](the-second-checker-differed-from-the-promises.md)
- [The advised slowdown, and a rig's, left out a slow policy](the-slowdown-left-out-a-slow-policy.md)
- [The site study called a ring useless, because its search missed the attack that the ring prevents](the-study-missed-a-cut.md)
- [The test of a launcher's growth had a race](the-test-of-a-launchers-growth-had-a-race.md)
- [`--timeout` never fired while a feed's pipe had no reader](the-timeout-slept-until-a-feed-had-a-reader.md)
- [Thinning let a failed gate pass, and hid slow code](thinning-gave-false-passes.md)
- [Thinning turned `stale` from `not_exercised` into `held`](thinning-turned-an-untested-stale-into-held.md)
- [1,000 controllers beside a few busy cores got no verdict at default settings](thousand-beside-busy-cores-is-inconclusive.md)
- [Three excuses were wider than the worlds that force them](three-excuses-were-wider-than-their-worlds.md)
- [The report cut off a key, hid a cause on a phone, and let a name turn a sentence around](three-small-faults-of-the-report.md)
- [`compare`, `export` and `gather` each missed something that was kept](three-tools-misread-what-was-kept.md)
- [Time did not wait for restarts, so a periodic crash got no verdict](time-did-not-wait-for-restarts.md)
- [After an ISO date, 08.15 was read as 08:00:00.15](time-dotted-minutes-lost.md)
- [A column headed "Time (hours)" was read as seconds](time-hours-read-as-seconds.md)
- [After Ctrl-C and a rejoin, time never waited for that host again](time-never-waited-again-for-a-host-that-had-left.md)
- [`--timeout` did not stop a slow or hung program on the virtual engine](timeout-ignores-hung-program.md)
- [Times without a year lost their weekdays and their summer time](times-without-a-year-lost-days-and-summer-time.md)
- [With `step_s`, a title above a header of numbered buses was refused, and no key settled it](title-above-a-numbered-bus-is-refused.md)
- [Too many bursts were refused only after a minute](too-many-bursts-were-refused-late.md)
- [Too many plug-in files were loaded by each controller](too-many-files-were-loaded-by-each-controller.md)
- [`study`, `compare` and the charts ignored peaks, and `compare` counted a cut list](tools-ignored-peaks.md)
- [Two live tests passed by a hair, and could fail on a fast and quiet machine](two-live-tests-passed-by-a-hair.md)
- [Two plug-ins of one run got one another's helper](two-plug-ins-shared-a-helpers-name.md)
- [Two liars of one hijack that were reinstated in one round spoiled the run](two-reinstatements-in-one-round.md)
- [Two `stealth` liars of 16 held the mean voltage at 1.012](two-stealth-liars-hold-the-mean-off.md)
- [Two stops or freezes in one gap were no measured fault](two-stops-in-one-gap-were-no-fault.md)
- [Two threads that read their first scenarios could crash the process](two-threads-crashed-the-process.md)
- [One run was both `held` and `broken`](two-verdicts-after-a-partition.md)
- [Two tables with Unix times were shifted against each other in silence](unix-times-not-lined-up.md)
- [A built-in policy ignored an option that it did not have](unknown-option-is-ignored.md)
- [Figures that were never measured read 0](unmeasured-figures-read-zero.md)
- [A time series as pandas saves it was refused](unnamed-time-index-is-refused.md)
- [An unsafe grid was `inconclusive` if a plug-in had failed earlier on another island](unsafe-grid-struck-out-by-another-islands-failure.md)
- [`gather --hosts` dropped the stores of a 0.2.0 host that had restarted](upgrade-drops-stores-of-a-restarted-host.md)
- [The verdict said "policy screened" of a run in which every controller ran `trim`](verdict-names-a-policy-that-did-not-run.md)
- [`verify` and `report` crashed on a folder of format 2 with a damaged `faults.parquet`](verify-crashed-on-damaged-faults-of-format-2.md)
- [`verify` said that its verdict matched an empty `summary.json`](verify-matched-an-empty-summary.md)
- [`verify` and `gate` passed an open-ended run whose own gate had failed](verify-passed-a-gate-whose-profile-was-cut-short.md)
- [`verify` saw "no records" in a folder of logs](verify-saw-no-records-in-a-folder-of-logs.md)
- [Beside converters at a limit, voltmeter steps parted the share estimates](voltmeter-steps-part-the-shares-beside-pv.md)
- [Weak lines were missed beside a converter that is not free, and the controllers were blamed](weak-lines-are-missed-beside-a-converter-that-is-not-free.md)
- [The number of workers ignored a CPU quota](workers-ignore-a-cpu-quota.md)
- [A plug-in that waited by yielding its core passed for one that other programs kept from it](yielding-plug-in-passes-for-no-core.md)
- [A load profile that was 0 throughout the run erased the generation of its bus](zero-load-profile-erases-generation.md)
