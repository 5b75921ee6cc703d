# The checks before the release of 0.5.0

A model that wrote none of the checked code did these on two shared cores, from c8c65770 on.

## What users have stored

Each of 199df50, a099cb5, 8f5c3ec1 and a3b90305 made six runs of three islands of five controllers: virtual, live, spread over three hosts, and three that were killed, on one host, on three and spread. All but the first release injected a hijack before the kill. Today's code then ran `gather`, `verify`, `explain`, `report`, `export` and `open_run` on each, and read each store and three scenarios of each release.

| | result |
|---|---|
| 21 runs that their release could judge | Every table has the same rows as that release made, and every promise has the same word. |
| One of those, killed on three hosts under 0.4.0 | It is inconclusive as it was, and now also because an island was away for 2.19 s. |
| 3 killed runs of 0.1.0 | Inconclusive, and not exported. That release had no log. On the one that I tried, it did no better itself. |

The one sample of format 5 was older than the ledger. tests/formats now also has a finished live run, and killed runs on one machine, on three hosts' disks and in a store. Those are archives, as the disks' databases take 10 MB unpacked.

## The manual of a3b90305

Its commands, Python blocks and examples ran against today's code, and all gave their documented status. Sweeps had one to three seeds, and smaller fleets stood in for Tarnvale. Four lines of the tutorial's output have other words. No option of a command is gone. `api.compare` and the argument of `Attack.new_policy` are, and that manual named neither.
I did not run the campaigns of its results, nor its fragments of TOML for pandapower, PVGIS, FMUs, meters and makes.

## Files as people save them

About 260 variants of three tables and three scenarios had the new keys for protection, reserves, watchers, `restore` and times of day. None was misread or crashed. Of some 55 more that I typed, a heading such as `Minimum SoC`, `Trip delay (ms)` or `Max current (A)` is ignored, with a note that names it.
`--hosts` refused names on lines, as a host file has them, and now takes those. It still refuses an empty name, since an unset variable would shift every later host's index.

## Strangers' files

I changed one thing at a time in real tapes, ledgers, stores and hosts' disks: a file became a link, a pipe, noise or a hole of 20 GiB, or one field became huge or a path, with its checksum made right. Some 540 commands ran on them, each under 5 GiB and 25 s. None touched a file beside its folder.

| found | outcome |
|---|---|
| A view in a host's database ran for ever, or took 2.6 GB. One without its identity, as a kill can leave it, gave a traceback. | Mended. Only gridsieve's own tables are accepted, and any other disk counts as damaged. |
| A ledger that claimed 90 million segments took all memory. | Mended. The numbers are no longer listed. |
| A controller's store that was one hole was read whole. | Mended, by a limit of 1 GiB for files that are read whole. I decided against comparing a size with its blocks, since a file that has been moved to tape has none. |
| A tape's datagram from beyond any run's end gave a traceback. | Mended |
| A checkpoint made any number of arrays from the same bytes. | Mended. One index in its pickle can still take gigabytes. |
| A log that claims 90 million rounds keeps `gather` busy. | Open. An honest soak that was thinned looks the same, so no plain bound does it. |
| A forged order, verdict or segment gives a traceback, with status 3 and within a second. | Open |
| A tape that is one hole of 20 GiB takes 14 s to refuse, for its digest. | Left |

## Slurm

The job scripts were read against the manual pages of 22.05, and not run. One lacked its `#!` line, which `sbatch` refuses, and asked for no cores. Neither had a time limit, from which the signal counts. A site's `KillOnBadExit` or `WaitTime` would have ended the step when one host left, and bad input was requeued 50 times. The manual's script is mended.

## The scripts of earlier bugs

Of 343, 19 did not pass unchanged at c8c65770. **Two of those showed real bugs,** and pass unchanged now.

| script | bug |
|---|---|
| gather-hosts-no-tables-locks-itself-out-on-host-0 | `gather --hosts --no-tables` made all tables again, for a run without a verdict. |
| gather-before-a-rejoin-freezes-a-budgeted-runs-tables-and-verdict | [A rejoin ended the thinning.](bugs/a-rejoin-ended-the-thinning.md) |

`rig-read-size-limit` had failed in its control case on crowded cores, and passed unchanged in a second run. `storm-on-loopback-hosts-is-inconclusive` needs 22 cores, and passed on the release's source.

The other 15 pass as adapted below, and another model has compared the copies with the originals. None was run against the release that had its bug.

- **Two count as set aside,** as their situations can no longer arise, and the copies test easier ones: `gather-no-tables-keeps-held…` and `gather-never-adds…`.
- `repeat-leaves-out…` no longer covers the repeat of a `restart`.
- `explain-cries…` had its load lowered after it had failed.
- `injected-reinstate…` did not check that its order came late, and now does.
- The other ten are as strict or stricter.

| script | why it gave no answer | the copy |
|---|---|---|
| gather-no-tables-keeps-held-although-the-late-hosts-log-is-broken | Two hosts of four confirm no order, and give no verdict. | Injects just before the cut, and also fails if either half gives a verdict. |
| two-verdicts-held-and-broken-after-a-host-is-replaced | A host on an empty disk cannot join a minority. | Lets it be refused, heals the cut, and asks for exactly one verdict. That must be `broken` if the order was confirmed. |
| gather-never-adds-a-rejoined-hosts-log | A host that is cut off cannot begin to run. | Has three hosts. The same rounds and isolations must be there, now by a takeover, so `gather` has nothing to add. |
| injected-reinstate-in-a-partition-gives-false-broken | One host of two confirms no order. | Has three hosts, and a timer ends the cut. The order still comes late. |
| new-run-returns-the-old-runs-verdict | With one host of two left, the first run counts as cut short. | Accepts status 3 from that `gather`. |
| slow-disk-on-the-backup-loses-seconds-of-log | A destroyed host is taken over, so no fault is `lost`. | Also counts the rounds that were run again as lost. |
| repeat-leaves-out-the-hosts-faults | After a kill the whole island restarts, which hides the policy's bug. | Freezes the host instead. |
| an-injected-hijack-that-was-isolated-is-said-never-to-have-begun | `run.json` places nodes otherwise. | Finds the liar by the stores, and allows time for a takeover. |
| gather-on-a-guest-keeps-it-from-standing-in | It looked for words that are gone. | Asks for that host's status 0 and its verdict on all rounds. |
| stop-is-refused-on-a-host-that-rejoined-after-its-last-round | The same | Waits for `started`, and a second more. |
| refused-second-run-blocks-the-data-folder-for-good | `part.json` is gone. | Stops host 0 once it has printed its verdict. |
| ssh-part-killed-by-signal | The module at whose import it kills is gone. | Names another. |
| earlier-lie-excuses-isolation-for-readings | `threshold` no longer isolates a `spoof` of the share alone. | Has a false voltage too. |
| lc-transient-marks-healthy-nodes | Its rig moves a load that it does not report. | Has `load` registers, as the changelog says, and still asks for status 0. |
| explain-cries-tampering-after-a-lost-host | Nine hosts in strict time on two cores missed over 5% of their rounds. | Runs its three cases in turn. |
