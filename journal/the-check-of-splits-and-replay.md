# The check of splits and replay

A model that had written none of the code tested 451eaa9e through the `gridsieve` command, for about twenty minutes on a busy machine. It aimed at the places where the new features of 0.5.0 meet. It then wrote the two mends below, and nobody else has checked those.

## What was promised, and how it was checked

| promise | check |
|---|---|
| A run's verdict is that of `verify`. | Every key of `summary.json` against `verify --json` |
| A replay with the same code has the same rows, or says where it has not. | All rows of all Parquet tables, compared by the tester's own script, against `replay.identical` |
| A replay has the live run's faults, and so its verdict. | The status and each promise, also with `--island` |
| A confirmed event is kept, and one that an outage took leaves the run inconclusive. | `inject`'s answer against `scenario.toml`, by the event's kind. Kills were aimed at the rounds in which a line opens or closes, or a short lie falls. |
| No honest node isolates an honest one, and what a feed told stands. | The feed against `verdicts` and the verdict, and `explain` |
| A run tests one copy of the user's files. | A policy that records a constant, which was edited during the run and before a resume |
| A split keeps the promises in each section, and a dead one gets its energy not served. | The verdict, beside a virtual run of the same folder. The tester had no judge of its own. |

## What ran

Nearly all runs used [the ferry](../examples/ferry.toml), once or three times over, so 5 or 15 controllers. They ran on one host or on three loopback hosts.

| runs | outcome |
|---|---|
| 55 random ones. Each injected a split and a liar, met a fault, and injected `restore`. Hosts were killed once or twice, wiped, ended by SIGTERM, frozen or cut off, or controllers were killed and stopped. Some had `--spread`, `--resume`, strict time, a policy of the user's, a reinstatement or a `stop`. | 45 held. Ten were inconclusive, each for an outage or an early end that the verdict named. |
| Their injections | 191 were confirmed. Twelve were refused with status 2, as no run was going on in that folder then. |
| 66 directed ones: kills around an isolation, a reinstatement and a switching; four kinds of disk; dead sections; failing and slow policies; budgets; `--no-tables` | 46 held, 19 were inconclusive, and `average` broke, as it should. |
| 119 replays of those with the same code | 77 were identical. All 42 others named lost rounds: a host had failed under `--spread`, an isolation fell into the lost rounds, or a budget had ended the tape. |
| 16 stored folders of formats 1 to 5 | `verify` and `report` opened each, and `replay` refused each with status 2. The unfinished logs among them were not gathered. |
| The tutorial and the example of the page on replays | Each command gave the status and the last line that the page shows. |

One further random run was lost to an error in the tester's script.

## What it found

| finding | state |
|---|---|
| **A replay said `held` for an inconclusive run.** A policy died once, in an open-ended run or in the last rounds, and did not die in the replay. The replay kept only its own failures. In a run with a length, "the run stopped" had hidden this. | Mended. The same code inherits the live failure. Code that the user names does not, or no mend could get through. |
| `verify` differed from the saved verdict in `islands`, in 4 of 4 runs with a user's policy whose hosts judged their own islands in different folders. Each island had the policy's path on the host that judged it. | Mended. The merge takes the name from the scenario. |
| A replay is `identical` although it ends a round or two earlier, where a policy fails again. | That was intended, and the manual now says so. |
| After SIGKILL of all processes, an `identical` replay lacked 14 rows of `claims` and `arrivals`. | The comparison leaves out the notes of a round that has no row. It is left so. |
| The manual said that injected events which together split an island void the run, and did not say that a replay is refused once an unnamed data file has changed. | Mended. |

The tester's wrong guess was that a replay which parts from the live run after lost rounds would come to another verdict. None did, except where a budget had ended the tape, which is inconclusive.
**A kill of a host with `--spread` nearly always made the replay differ,** so "exactly" does not hold for such runs. The known issues say so.

After both mends, 16 more random runs at 0ce61507 found nothing new. Fourteen held, and two were inconclusive for an outage. Twelve replays were identical, and the other four named lost rounds.

## Not checked

Large fleets, ssh, a real loss of power, the replacement of a host at a new address, metrics, the pages, sweeps, stepping, rigs, FMUs, a debugger in a replay, and a trace's content. The controller's seven promises were taken from gridsieve's own judge, but for isolations.
