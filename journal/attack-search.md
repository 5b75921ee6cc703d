# Searching for attacks, and attacks that outlive a protocol

**Problem.** The census passed 5,000 fuzzed scenarios with 20 failures, and then fell to attacks of under 50 lines:
one liar broke `range` on 80 of 80 islands. The fuzzer could only draw the attacks that we had written, and those
knew the census's weak points no better than we did. They were also woven into it: each needed the ballots, the gates'
history and the controller's ledger, and two of them wrote into the controller.

## False inputs to the honest code

`spoof` is a second controller, run in lockstep with the real one. On true inputs it sends the same bytes, so its lie
starts with no restart to give it away, and a test holds it to that. Slander works the same way: a shadow makes the
accusation, and the honest exchange spreads it. Neither knows the records' format. When records were changed to travel
without their evidence, no attack had to change.

Two things did not come free.

- *A slanderer's own controller turned on its neighbors.* They hand a node its signed records back, so that it can
  recover from a lost disk, and it cannot tell that it never made them. The old attack wrote them into the ledger as old
  news. Showing each neighbor its own digest would only have narrowed the window, since any other node may relay the record. So
  the hook got a second call, `hear`, in which malware filters what its controller reads.
- *Silence is no lie.* A liar that only falls silent has no `first_lie`, and the judge rightly calls a hijack that never
  happened inconclusive: 36 of 1,000 fuzzed runs. Such a liar now sends one empty datagram as it starts.

The disguise shrank from a pair of pinched bounds, three kinds of cover and a chain of messages to a few assignments. An
average that starts at its own input and aim stays there, whatever it quotes. The cost of having no chain proof is
that a whole replayed message is no longer isolated. Such a proof would also isolate a `spoof` as it ends, which the
promises forbid.

`stealth` no longer assumes a size for its false voltage. It learns each line's fixed error from the far end's own
readings, and leaves each witness room only for noise.

## The search

A model of the law had already compared optimizers: a mutation climb broke 9 of 12 settings, Optuna's TPE 6, random
draws 4 and CMA-ES 3. What the attacker may do mattered more. So the work went into `byzantine`, and the climb is
plain. Three choices were ours.

- **The goals are the judge's own margins,** all at once. Each clause keeps its three nearest plans as parents. A list of
  goals written by hand would have to follow the judge, and would not fit a user's policy. A single score does not work:
  under `trim`, 21 of the first 32 trials broke `caught`, which says nothing new.
- **Generations have a fixed size,** so that the number of workers changes no result.
- **The liars see only their own sensors.** The model's liars saw the plant. Ours switch on their own voltage or share.

Two mistakes showed in the first campaign. The search chose crashed nodes as liars, which made 152 of 2,880 trials inconclusive.
And searches that shared a seed drew the same plans on every island, so their trials were far from independent.

## What they found in the new law

Each kind was shrunk, traced, and answered by one rule or left as a known miss. `tests/tools/fuzz/cases/` keeps the files.

| found by | kind | cause |
|---|---|---|
| fuzzer | a converter swings between 0.1 and 1.0 for good | Two unwitnessed liars of five hold the buses near a limit, where the filter and the share law take turns. |
| fuzzer | a healthy bus at 0.914, with no liar | The filter protects a line's far end, which it can hardly move, before its own bus. |
| fuzzer | an isolation without evidence, 13 of 2,500 | The accuser and its neighbors lose their disks, and the bare record comes back from farther away. It came with a change that made records spread faster, and the next campaign showed it. |
| fuzzer | a minority is 0.2 to 1.0 apart after 200 rounds | After a cut the old board stays a majority for 130 rounds, and its frozen voltage error is integrated. |
| fuzzer | a node with a full disk keeps its estimate apart | It fed its own share into its average, though it could not move. |
| search | one liar breaks `agreement`, 9 of 960 | It makes its piece a majority, and switches that off and on by signing two readings for a turn. |
| search | the mean voltage is 0.018 off with three liars | The middle one is undisputed, and so bore out its disputed accomplices. |
| search | five or more liars part true shares by 0.02 to 0.06 | They starve each other's controllers, whose converters then swing like loads. |
| 199df50's scenarios | a forged voltage of 0.93 passes | A joining node's estimates are zero, and its gate spanned them. |
| 199df50's scenarios | a setpoint moves for 101 rounds uncommitted | The disk takes 50 rounds, and the move begins while an older write is out. |
| search | one `drive` with a load step leaves a bus at 0.934 for 25 rounds | Not traced. |
| extreme values | `hold` and `stale`, 4 of 537 | The judge's mistake: a liar that dates its messages five rounds ahead is heard over a link that the judge took for silent. |

We expected the search to find the grave failures, and the fuzzer the dull ones. It was the other way round. Every grave one
needed an odd grid or a pile of faults, which the search does not vary. The search found what only an attacker would do,
on ordinary islands.

The old fuzzer's scenarios were worth keeping. They found two kinds that the wider one had not. To draw them, install 199df50
and write `gridsieve.scenario.dumps(gridsieve.fuzz.generate(seed))` to a file for each seed; `gridsieve fuzz FILE...` runs them.
At f78aad7, seeds 9470000 to 9474999 took 72 CPU minutes, and 91 failed where the census had 18: 57 by the missing evidence, and most of the
rest in `agreement`, over half of those beside a full disk.
