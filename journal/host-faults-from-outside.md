# Failing hosts, checked from outside

When all live runs moved onto [the ledger](switching-to-the-ledger.md), a model that had written none of that code tested them through the `gridsieve` command and the documented files alone.
It listed the promises from the manual and the design's target, recorded what it sent and got back while hosts failed, and held each record against each promise.
[experiments/host_faults](../experiments/host_faults) is its driver.

## The promises, and how each was checked

| promise | check |
|---|---|
| A run gives exactly one verdict, also if the host that is giving it is lost. | All feeds, all `--json` answers and all hosts' `summary.json` agree, and so does the exit status. Every host ends within 150 s. |
| That is `verify`'s verdict. | Every key of `summary.json` is equal. For a thinned run, the status and the promises are. |
| A `--store` needs none of the hosts' disks. | Runs resume on fewer, new machines. `gather --store` into an empty folder gives the same verdict. |
| The verdict is conclusive: with a `--store` after any losses, and without one after one loss at a time. | `inconclusive` and `errors` are empty. |
| Two disks lost at once never give a wrong verdict, and it has every break that was shown. | The checks of the verdict, of truth and of shown breaks still apply. |
| A sound fleet is never `broken`, and a flaw is never `held`. | The folder's scenario runs again on the virtual engine without faults. No sound island may break a promise that it keeps there, and a flawed one must break. |
| Every event runs. | Each event has a row in `events` for each of its islands. Each island ends with the load that it has without faults. |
| A confirmed order is kept and obeyed, and one that was refused for good is not. | Each answer of `inject` is held against `scenario.toml` and `events`. A confirmed `stop` ends the run, even if all hosts then die. |
| No round runs twice. Only a host that goes on from its own disk skips any, and at most 2 s. | `rounds` and `plant` have no row twice. The plant's gaps are counted and measured. |
| Nothing that was shown is lost. | Each isolation, mark, event and break in any feed, also a dead host's, is in the folder. |
| Isolations outlast a takeover, and no honest node is isolated. | No mark goes back from `hijacked` without a reinstatement. `explain` accepts one liar's evidence. |
| `replay` is identical. | Its own comparison, and its verdict. The manual's two exceptions are counted apart: `--spread` with a failure, and a thinned run's tape that has used up its share. |
| A host on notice leaves within 5 s, and a takeover takes at most 10 s more than `--wait`. | Measured, not checked, since the machine was overloaded. |
| A host gives up only for a reason, and no output has a traceback or the store's key. | All output of all commands is read. |
| A store that is unreachable, full, another run's or damaged gets a clear error, and nothing is lost. | `refusals.py` prints the answers, and then resumes on the sound store. |

## The runs

A seed draws 2 to 4 islands of 5 or 6 controllers, on 3 to 12 hosts or on one machine, with one of the three stores, and in about a third of the fleets with `--spread`. `--wait` is 8 s.
Islands have a split, a relay that trips, or a user's policy, plant or program. Three runs in ten have a flaw: an island without a defence, or a program that is wrong for just 60 rounds.
Each island has a liar and load steps. Orders go to random hosts throughout, and a hijack is injected just before each fault.

One to three faults follow each other: a kill with or without a restart, notice by a signal, a wiped, old or full disk, a freeze, a cut in one direction or both, a dead plant, a store that is silent or full, all hosts at once, and a second kill during a takeover. In a quarter of the runs the first host is also killed as it gives the verdict.

Seeds from 1000 on add cut-outs, dynamics, profiles, reinstatements, five more attacks, and an event of 4 or 12 rounds in every 30. They also add two hosts with a store, two disks wiped at once, a fleet cut in halves, Ctrl-C, `--no-tables`, and `gather` after all hosts have died.

Four runs at a time shared 6 cores of one machine, whose load average was 40 to 160 on 32 cores.

## Counts

The first 170 runs followed the code as it was mended, in six batches. The last 51 had new seeds, 2000 to 2050, and ran at `73e7c068`. The mends that came after that commit were not checked.

| | the first 170 | the last 51 |
|---|---|---|
| On the hosts' disks, in a folder, in MinIO, on one machine | 63, 43, 44, 20 | 19, 13, 13, 6 |
| With `--spread`; thinned | 51; 7 | 17; 3 |
| Runs that passed every check | 107 | 47 |
| Second kills aimed at a takeover; freezes of about `--wait` or more; first hosts killed at the verdict | 37; 20; 37 | 12; 3; 12 |
| Events; confirmed orders | 3,106; 800 | 1,694; 240 |
| Confirmed orders that never ran, where that is promised | 4 | 0 |
| Flawed islands; those that were not broken | 38; 0 | 9; 0 |
| Sound islands that were broken | 1 | 0 |
| Lines of isolations in feeds; of breaks | 4,079; 611 | 1,370; 93 |
| Rounds that ran twice, or gaps of over 2 s | 0 | 0 |
| Identical replays; those that differ with `--spread` after a fault | 110; 17 | 37; 7 |
| Seconds from notice to exit: median, worst | 1.6, 4.5 | 1.1, 3.6 |
| Seconds from a kill until another host starts a cell: median, worst | 8.8, 10.8 | 8.8, 9.4 |

No shown isolation or break was lost where that is promised. Of the 63 early runs that failed a check, 33 met the missing `code.zip` and 11 the lost vote, both below. The first kept `verify` and `replay` from being compared in those runs, and in two of the second the driver ended before its checks did.

Four of the last 51 failed a check. One was a gathered run whose replay differed. In two, the driver's cut of all hosts also cut each from its own address, so that brief hijacks reached nobody, and the verdict was rightly inconclusive.
In the fourth, a host 0 came back without `--resume` and with another `--out`, and was refused as the manual says. Three more runs lost two of four disks at once. All three were inconclusive, which is allowed.

## Findings

*Mended* means that a mend landed and that the bug did not show in later runs. A seed does not fix the timing, so none of these seeds was run again.

| found | seed | outcome |
|---|---|---|
| A sound fleet broke `stale`. A cut that fell into a failed helper's last rounds ran late, and was judged as one long cut. | 1016 | mended |
| With `--spread`, a resume rolled helpers' stores back but not the owner's, so synced isolations were lost. `explain` also rejected the evidence after one helper's loss. | 35, 49 | mended |
| An event that was confirmed while its cell started never ran, yet was shown. | 1, 26 | mended |
| With a user's code, the manifest lacked `code.zip`, so `verify` was inconclusive. A change made during the check had brought this. | 1004 | mended |
| A restarted host had no vote, so a majority on sound disks could not go on. | 54 | mended |
| All hosts hung after the last round. | 1016 | mended |
| A resume hung on a store that had lost a segment, and began a new run in one that had lost its first entry. | `refusals.py` | mended, and checked again |
| A host failed when another joined while it read the news. An injection into a host that was leaving printed a traceback. | 1065, 1052 | mended |
| A run whose hosts all died after a `stop` was replayed with other keys. | 1094 | mended after the last batch |
| With `--spread`, an event on a helper that was down or cut off left the run inconclusive. | 28, 1003, 1024 | partly mended, and else a known issue |
| An event that was confirmed for the last round never ran, and the run was inconclusive. | 1080 | a known issue; `inject` now warns |
| The replay of a run that was cut short differs after an isolation. | 1055, 2024 | in the manual |
| With `--spread`, host 0 fails with an `IndexError` as it tells an earlier, larger crew's lag after a resume on fewer hosts. | 1081 | mended after the last batch |

Each kind of check has failed at least once, on one of these bugs or on a folder that was altered on purpose, except for three: a flaw that is not broken, two verdicts that differ, and `gather --store`.

## What the driver got wrong

- It took a feed's mark `suspect` for lost if the table had `hijacked` in that round. The table has only a round's last mark. Now such a mark needs a row of that pair and round, and an isolation still needs its own.
- It looked for a shown break among the verdict's `violations`, which lists only the first five. It now reads each island's promises.
- It asked a thinned run's replay to go on beyond its tape, and asked for every order after two disks were wiped at once. The manual promises neither.
- One attack was drawn with a lie of size 0, which rightly made a run inconclusive.
- Its first relay blacked a load out, so that every such island was broken anyway and could hide a false break. Its first brief flaw was wrong in every round.
- Its cut of all hosts also cut each from itself, and it restarted hosts after a long outage although their run had ended.
- **None of its cuts reached the ledger,** as [the second check](the-second-check-of-failing-hosts.md) found. They dropped only datagrams.

## Not tested

Real machines, NFS, Amazon's S3, a power loss that drops unsynced writes, starting by `ssh`, strict time, the live page, and fleets of over 24 controllers. All disks were in memory.
A folder that "does not answer" was an empty, read-only one mounted over it, and not one that blocks.

## Twenty more runs

Seeds 5001 to 5019 and 1081 ran after the mend of the `IndexError`, beside CI. Seventeen passed every check, 1081 among them. One was inconclusive for an event on a helper that was cut off, and one gathered run's replay differed.
One had [a wrong verdict](bugs/a-late-trip-was-judged-by-its-planned-end.md), which is mended. So 51 clean runs had not been enough to find all.

Seeds 6001 to 6023 and 5016 then ran at 965b28b9. Twenty-three passed every check, and one met the refusal of another `--out`.
