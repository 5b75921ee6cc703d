# Protection, and whom a trip is laid to

## The problem

Nothing tripped on overcurrent, so a lie could overload a converter for ever and never cascade. Adding relays is easy. The hard part is the verdict: a trip ends the overload that `safe` would have counted, and then looks like a fault of the grid, which excuses all that follows.

## The plant

A relay acts on the schedule, as batteries do, so the static plant, the dynamic one and a user's own all obey it.

Its whole state is in the plant's row: the rounds for which it has been over, and the round in which it tripped. A flag would not do. A new plant goes through all earlier events again, and an old `restore` would then reset a later trip.

Lines between the same two buses open together, because the controllers see one breaker for them. One of two that opened alone would look like a lie about a line that carries current.

## The judge

| option | outcome |
|---|---|
| Treat a trip as an event. | Not built. A lie that blacks out the island would have the cause `overload`, and one that only trips a converter would pass. |
| Let every trip break `safe`. | Not built. A ring that loses an overloaded tie and carries on is what protection is for. |
| Use the causes of incidents. | Not built. They ask whether a share must pass `limits.share`, not whether it must pass 1.3, and know nothing of lines. |
| Ask whether equal shares would have tripped it too. | Chosen. The controllers promise equal shares, and are not told the lines' settings. |

In a mesh, the stated resistances can be a fifth off. So a line's fair current is its true one plus the change that the load flow gives.

A wrong guess: a hijacked converter's trip was at first never the controllers' doing. Under plain averaging, a liar's messages dragged the other three down, its own converter took the load and tripped, and that excused the whole cascade. Now only an attack that moves the converter counts so.

Equal shares alone blamed too much. Of 321 drawn runs, 92 had trips and 10 blamed the controllers. Nine of those were sections that had collapsed with every converter at its ceiling, or had a converter that was down or hijacked, where the load flow says little. So spent converters are a cause, and the free ones answer for another only if they let its voltage go.

A `step` is no cause if the current was already above its fair value, by enough to matter, before each of the steps of the last 20 rounds. That alone let a lie pass `safe` if it began beside steps, even ones that relieved the relay.
So a load flow on the droop lines now also takes off what the setpoints have added since the step.

In about 1,000 drawn runs, 3 of 22 trips lost the cause `step` by that, and none gained it. None of the three needed a lie: a converter or a line had gone, and within two rounds the neighbors' safety filters pushed a converter from 1.13, 1.31 or 1.23 past its relay. Setpoints left alone would not have tripped it then.

## The ramp

It limits only the rise. A floor as well would force a current on the bus when a load drops, and no rectifier does that.

The ceiling lies one step above the last share. Had the table that in every round, the judge would take a genset for always at its limit, and ask nothing of its share. So it is recorded only while it binds.
Noise alone makes it bind for a round or two. So it never counts against the island's capacity, and counts as a moving limit only after 20 rounds, if it began in a disturbed island.

Some grids with a ramp collapsed. Of 310 drawn runs of up to 16 controllers, three fell under 0.7 only with their ramps. All three were physics: a step, a trip or a limit took more than the other converters had at 1.5, and the verdict gave no failure without a cause.
A fourth kind was the plant's fault, and showed only when every source had a ramp and the island had dynamics. After a *drop* of load the voltage loop undershoots, to 0.333 where 0.35 was needed, while the capacitors fill in. The ceiling followed that dip, and no genset could get back. 5 of 12 such runs collapsed.
Now a ceiling falls only as far as the section's loads allow, and none of the 12 does. A lag on its fall would have done too, but would let a genset rise faster than its ramp even where other sources could help.

## The cut-out

An isolated genset went on at 150% of its rating, since isolation shuts out only messages. A relay must disconnect it on more than `f` isolations, whatever its malware does.

| option | outcome |
|---|---|
| The plant counts the neighbors' verdicts. | Not built. It is a central server: no cut or loss could stop it, and no signature is checked. |
| The relay reads the records that its controller is sent anyway. | Not built. Neighbors send only what the node's digest shows that it lacks, and the malware writes that digest. A silent liar gets none. |
| Neighbors send them unasked, in datagrams of their own. | Chosen. They pass the same weather, and the tape and both engines carry them like any other. |

The relay keeps its records in an `Isolation` of its own, so signatures, generations and the count against `f` are the controller's code. Neighbors pass on others' isolations too, or slander could never reach it, and over `f` liars would look harmless.

It commands its breaker by a setpoint that no converter could take, so no wire or tape changed. That command names its key's generation, as one may still be under way when a reinstatement closes the breaker.

## Measured

1,989 drawn runs of up to 32 controllers had relays and ramps, a third of them other hardware and a quarter splits. 998 had the cut-out.

| | count |
|---|---|
| Converters cut out; honest ones among them | 669; 0 |
| Trips on overcurrent: `held`, `overload`, `step`, `unseen`, no cause | 864, 608, 64, 8, 112 |
| Runs with a failure of the controllers | 120 |

Most of those 120 do not fail without the new keys: trips and ramps take a grid near an overload, where the controller is known to be weak.
Thirteen trips without a cause were read round by round. Nine were overshoots in start-up or drifts beside liars and broken sensors, which equal shares would have spared. Three were marginal, and one was a step that had been measured against start-up's transient, which is mended.

## A liar's own converter

The trip of a converter that is not free had the cause `held` unless its voltage was near a limit. So under plain averaging a lie of twelve rounds could drag the others down, trip the liar's own converter, and pass `safe`.

Putting that converter on its droop line in the fair flow is not enough, as its own controller has raised the setpoint in answer to the sag. So a liar counts as free while its controller steers it. The records show whether a plug-in's attack has moved the setpoint.

That alone made a test of another lie pass: with the liar sharing too, equal shares gave 72 A of a setting of 75, and 0.95 of the setting had been enough for `overload`. That margin stands for the tolerances of `agreement`, so it now applies only to a grid that is within them.
`unseen` needed only a cut somewhere. Now equal shares within each piece must trip the relay too.

I first dropped all excuse for a converter that is down. In 3 of about 200 drawn runs that blamed the controllers for an overload: they shed what they cannot carry, as `safe` asks, and a frozen converter takes it up. That is a cause again.

I then drew 300 lies beside tight relays under four policies, each with its twin. In 21, only the run with the lie had a trip, and one of those still had a cause: I had let the mean be 0.01 off in the fair flow, even where the lie had dragged it further. The real mean now decides.
Of 400 fuzzed runs with protection, three have a trip that lost its cause by all of this. The two that I read came just after other converters had gone, with the mean voltage over 0.01 low.
