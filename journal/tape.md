# The tape, and replaying a live run

## The problem

A user's program broke a promise once, live. Four live runs of one seed first broke it in rounds 195, 108, 107 and 135, and thirty virtual runs never did: the virtual engine delivers no message in its own round. So nobody could make the failure happen again, or prove a fix.

The controller is pure. A live run is therefore a function of the few facts that timing decided, and those are the tape.

## What is recorded, and how

**A datagram's name.** The receiver must say which datagram it was handed, and a liar's bytes can claim any sender and round.

| option | why it lost or won |
|---|---|
| The sender and round that the datagram claims | Wrong for `garbage`, `replay` and spoofed senders, and ambiguous when malware sends several in a round. |
| Fingerprints at both ends, matched later | Between hosts both must be logged: 8 bytes a link and round, where the whole tape may take 3. |
| A running number on each link | Changed code that sends one more would shift every later name. |
| **A stamp of 8 bytes at the datagram's end:** slot, round and place | The engine adds it after weather and malware, and takes it off before them. One byte on the tape names nearly every datagram, as a step from the last one on its link. |

**Inputs go on the tape before anything leaves the round,** and the launcher takes tapes after rows and notes. So whatever a logged row rests on is on the tape, wherever a kill falls. The price is that the tape can have a round whose row was never written. The replay runs it, and keeps no row.

**The disk.** The tape has what each look at the disk found, and at each start the date of the store's last write. The replay keeps stores of its own, and undoes only a write that the live run lost. So changed code restarts from its own commits.

**`late_ms` is not on the tape.** It is a measurement, like the faults and the events' real rounds, and the replay takes all three from the live folder. A replay's folder is made in a hidden one, because the virtual engine's tables without the live faults would be judged wrongly.

**Where nothing left.** Once calm links came to rest, changed code that sends in every round got through in only 69% of them, since the tape had no name for the others. So the tape notes the slots to which nothing left. What changed code sends there comes a round later, unless the tape names nothing on that link for over 10 rounds.

**The replay has no turns.** A controller's round can rest on a neighbor's same round, or on a later one of a host whose clock is ahead. Each item is played once all that it names has been, which follows the live run's own causal order. The virtual engine's workers, logs and gathering are used as they are.

**A budget of disk cuts the tape's end.** Thinning its middle would leave nothing after the hole replayable, as no controller's state is ever saved. The tape gets 5% of the budget.

## Wrong guesses

**"Other keys give the same numbers."** A prototype had shown that on three runs. Of the first 40 random runs here, 12 differed. `garbage` cuts and flips datagrams, so a tag's bytes land in the claims. And a controller orders the records that it passes on by a lot that it draws from their signatures. With the run's own keys, none of the 40 differed for that reason.
Making both independent of the keys would not bind a user's attack. So the tape has the keys' seed. A host logs it only at its end, so that nobody who can read a running log can forge a datagram. Whoever holds a finished folder could always replace `keys.json`. If every host is killed there is no seed, and the replay says that it has other keys.

**A start was taped before its crash's disks were applied.** A start that is killed in between leaves those disks to the next, so the replay damaged the store twice. It is now taped after them.

**A look at the disk that is not on the tape gets simulated time.** That is right for changed code. But a round that a kill cut short has no looks either, and its write was then confirmed in the replay alone: 1 run of 100. In a life's last round, no write ends unless the tape says so.

**Lost rounds were taken from the heartbeats' evidence,** which began four rounds after the tape's real end. They are now the rounds between a start's last segment and its successor.

## Figures

All are from a machine of 32 cores that other tests kept busy.

**Random live runs,** as `tests/together/together.py` draws them: two islands, strict and waiting time, injected events, stalls, crashes, slow disks, policies, programs, users' plants, two hosts, `--spread` and rejoins.

| seeds | identical, with the same verdict | differ only after rounds that a killed host lost | differ otherwise |
|---|---|---|---|
| 100 to 199 | 88 | 11, of 19 with a killed host | 1, the write that is told of above |
| 200 to 299, after that mend | 90 | 10, of 18 | 0 |
| 1000 to 1099, with takeovers, resumes and splits | 93 | 6 | 1, [a disk that was put back](#across-takeovers-and-resumes) |
| 2000 to 2099, after that mend | 91 | 9, of 20 with `--spread` and a failed host | 0 |
| 3000 to 3099, with links at rest, and 14 with dynamics | 93 | 7, of 12 | 0 |

All but one of those 43 had `--spread`. That one injects `garbage` about when its host is killed, so an isolation may have been stored in the lost rounds. In four more runs of its seed the lie fell into the outage, and all were identical.

**Size,** in Tarnvale's weather: 2.0 bytes for each controller and round in the log, where a segment's tapes are in zstd. In the folder, where each controller's is in bzip2, it is 1.7 in 1,000 rounds and 1.5 in Tarnvale's 3,000.

**CPU** of a live run, against the commit before the tape. Runs in turn scatter more than the effect, so the two versions also ran side by side on the same four cores.

| version | in turn, 128 controllers | side by side, 80 each |
|---|---|---|
| first | +15.8, -1.1, -0.8, +8.1, +3.6 and +5.6% | +1.6 to +7.5%, mean 4.5, in 6 pairs |
| today's | +2.9, +3.6, -6.0 and +16.7% | -0.9 to +6.2%, mean 2.2, in 8 pairs |

`perf` laid the first version's 3.7 µs to cold memory, and not to its instructions. Four changes were made together, and were not timed apart: the codes became constants of a compiled module, a view for each length became one view, the tape's objects are made among a round's others, and its ring is prefetched.

**Tarnvale** replays identically in 20.5 s on 8 cores, with its verdict, where it lasts 30 s in real time. That is 60 µs for each controller and round. It was run once.
Later, every fourth of its islands replayed identically in 18.0, 26.1 and 29.0 s on 2 cores that other tests shared, at 64 to 70 µs. Its tape had 1.4 bytes for each controller and round. Noting where nothing left then took an island of 8 from 1.4 to 1.7, in one run each.

**A step** of 16 controllers takes this many virtual rounds of CPU, on three seeds: 0.8 to 1.0 without an agent, 1.2 to 1.3 with an idle liar, 1.1 to 1.5 with one that lies, and 0.9 to 1.2 with a detector.
Six later runs on a crowded machine gave 1.0 to 1.3, 1.3 to 1.6, 1.4 to 1.9 and 1.1 to 1.3. Against a virtual round that has a liar too, one that lies took 1.0, 1.2 and 1.5.

**At 84d0df69,** compiled, on a machine whose 32 cores had a load of 70 to 90. Each figure is the whole command with `--no-report`. Tarnvale lasts 30 s of the grid's time. All nine replays were identical and `held`.

| cores | the live run | three replays | tape in the folder, for each controller and round |
|---|---|---|---|
| 8 of its own | 39 s | 17.6, 17.5 and 17.7 s | 1.35 bytes |
| 8, shared with other tests | 86 s | 18.6, 20.2 and 23.4 s | 1.35 bytes |
| 3 | 63 s | 29.1, 31.8 and 34.3 s | 1.35 bytes |

A step of 16 controllers took this many virtual rounds of CPU, over 10,000 rounds of each of three seeds, in turn. A virtual round took 59 to 92 µs, and scattered as much as the ratios.

| agent | against the plain scenario | against a virtual run with the like |
|---|---|---|
| none | 1.19, 1.14, 0.92 | |
| a liar that tells the truth | 1.34, 1.48, 1.62 | |
| a liar that lies | 1.29, 1.58, 1.56 | 1.07, 1.28, 1.26, with an `offset` attack |
| a detector | 2.12, 1.65, 2.13 | 0.88, 0.79, 0.98, with a user's policy that adds nothing |

**So the target of 1.5 is missed against the plain scenario.** A detector's island does not let its links rest, as under any user's policy, and the plain round has become cheaper since they do.

## What is left

- With `--spread`, the other hosts have heard a failed host's last rounds, which no tape has. Their state then differs for good. Only a snapshot of each controller, or confirming rounds before they count, would mend that.

## What the tape does not make needless

The plan was to delete the matching of fingerprints once deliveries were on the tape. Reading each use showed that little could go.

| part | what it needs that the tape lacks |
|---|---|
| `departures` and `receipts` | What left a sender. The tape has only what came, and a loss is the difference. It also has no datagram's size, by which a link that drops large ones is found, and no count of a socket's drops. |
| `blackholes` | The same. It must also go on where a budget has ended the tape, and on a rig, which has none. |
| `arrivals` | Which datagrams were lies, and which a policy was shown. Virtual runs need it too, and they have no tape. |
| `measured`, `witness` and `hits` | Why rounds are missing, and when a signal came. The tape shows the same gaps as the rows, and no cause. A replay takes these from the live folder. |

The logs of older formats need `blackholes` and `arrivals` as they are, so they would only move. To put the departures on the tape would add a byte for each link and round to its 2 for each controller. None of this was built.

## Shrinking a live run

A replay takes its faults, its events' real rounds and its missing rows from the live run, and the judge goes by those. So a smaller case may change only what leaves them true.

| taken out | why, or why not |
|---|---|
| Other islands, later rounds, and events of the plant and of malware | They leave no trace in the timing. |
| A datagram's coming in its own round | It comes in the next, as on the virtual engine, which no promise can mind. |
| Crashes, pauses, cuts and slow disks | Not done. The tape has no names for the datagrams that they kept back, so the link would stay down with no event to excuse it. |

Each list is tried whole, and then by halves. `wraps.c` went from 500 rounds to 220, with early datagrams in one round at three nodes, in 13 s.
The result is a replay that keeps the tape that it followed, in the operations' long forms. A list of cuts to apply to the live folder would have needed no encoder, but could not be handed on by itself.

## Debuggers

The manual first said to attach `gdb -p` to a replay's program. Tried for real, the replay of 500 rounds had ended before gdb had started. `--debug NODE` now holds the replay until the program has a tracer.

## A tape from a stranger

A tape may unpack to 1 MiB and 512 bytes for each controller and round. Under the earlier limit of 1 GiB alone, a few hundred bytes of bzip2 could hold hundreds of millions of idle operations, each of which was decoded.

## Stepping

An agent is an attack or a policy to the engine and the judge, so neither has a new case. The island's loop is a generator that yields after each round. A thread that blocks in the plug-in until the next action would have let an agent answer within a round, but costs two switches for each step, and no longer runs in the caller's thread.

## Across takeovers and resumes

An epoch's tape counts up to the next epoch's first round, and the replay's stores then hold what the log's did. So a takeover needed nothing new, and the replay's copies of old disks could go. Random runs with takeovers and resumes showed four differences:

| difference | mend |
|---|---|
| A host that goes on from its own disk has stores from rounds that no tape has. The replay took only their setpoint, so an isolation was missing. | The tape's head has the pages that were written in those rounds, from the next epoch's first checkpoint. A first try wrote their notices anew, which can put them and the setpoint on other pages. |
| A `damaged` crash cuts a store anywhere in its file, and a store that is put back has no blank pages at its end. | The replay shortens it too. |
| A round that a kill cut short noted marks in the replay alone. | It notes none. |
| Under overload, a crash's signal can come after the last round. The replay dropped that row of `events`, and called the event unrun. | It keeps it. |

A fifth showed in 1 of 100 later runs. A crash had put back an old disk in rounds that were then lost, so the store counted its writes anew, and the replay's older write passed for the last. The head now has the whole store, which replaces the replay's if such a crash may have fallen there.

One of about 135 random runs differed without any takeover. In a burst of crashes, a start found its store damaged already. Probably the start before it was killed between damaging the store and taping that.

What is also left is a helper of `--spread` that fails: its neighbors heard rounds that no tape has. Only their datagrams' bytes could mend that.

## Tapes that lack something

A replay follows each takeover and resume. A host that goes on from its own disk after a kill has lost the end of its tape, and the replay takes what was stored in those rounds from the log. With `--spread`, rows can differ after a helper has failed, as other hosts had heard its last rounds.

If the run never ended, `gather` takes the seed from a host's folder, or derives it from the secret. With neither, the replay has `other keys`, and its rows can differ under `garbage` and after any isolation.

## Two last differences

**One more row of `arrivals`** showed once in about 300 replays, in a run with `garbage` that went on after a gap. I first guessed that a receiver's row had reached the log without its liar's note, but the launcher takes all notes after all rows.
The cause is that some garbage has the same bytes in every round, and an arrival is the first receipt with a lie's bytes. The tape is taken last, so it can have rounds that the log lacks. The replay plays those, and their lies and receipts then match those of other rounds.
A launcher that stalls before it takes the tapes showed it in each of four runs. Leaving out the lies of such rounds was not enough, as a receipt in them also takes an earlier lie's match away.
The replay cannot know which of those notes the live run has. So an arrival is not compared if lost rounds lie between its lie and itself, or if its liar's round has no row.

**A start that was killed between taping its damage and doing it** [is mended](bugs/a-start-that-was-killed-left-damage-that-no-tape-had.md).

**A helper's lost rounds stay open.** Its neighbors and its plant acted on datagrams and setpoints whose inputs no log has. Only their bytes could stand in, and the tape has no place for those. The expected failure is `test_a_run_replays_though_a_helper_was_lost_with_its_last_rounds`.
