# Links at rest

The kernel had 46 of a calm round's 99 µs, nearly all for datagrams, and 78% of those said nothing new. [No other lever](gaps-in-the-prefetch.md) was of that size.
A plain "every second round" had been put aside, as at 20% loss it would make a neighbor falsely `stale` once in two million rounds.

## The lease

A sender cannot know what was lost, so the receiver tells it. Four spare bits of each datagram give the age of the newest message that its sender holds of the other end.
A node skips a datagram only while that message is under 9 rounds old and no older than its own last news. That one rule gives the rest:

- News leaves in its own round and in each one after, until it has been heard. So every deadline of the judge stands as it was.
- After two lost beats each round sends. A false `stale` takes 11 losses in a row, in place of 17, and a node with one neighbor neither gives a lease nor rests.
- A link with a delay of 4 rounds never rests, without a word about delays.
- Whoever needs every message gives no lease: a user's policy, a program, a meter, a node that joins.
- A false lease keeps messages only from the liar that gave it.

A node with news also sets a bit that has its neighbors answer at once. That ends the repeats after two rounds, and gives a moving node fresh shares to compare with.

## Options

Datagrams that a controller is handed in a round, in a virtual squall of 500 at 5% loss. Without rest it is 3.45 throughout.

| | rounds 0 to 100 | at rest | the attack's first 20 | the whole run |
|---|---|---|---|---|
| a beat of 2 | 3.02 | 1.74 | 3.12 | 2.05 |
| **3** | 2.93 | 1.23 | 3.01 | 1.63 |
| 4, which a single loss ends | 2.92 | 1.14 | 2.98 | 1.55 |
| 3, with a hundred times the tolerance for moves | 2.87 | 1.23 | 2.90 | 1.62 |
| 3, with one beat for the whole island | 2.91 | 1.26 | 3.00 | 1.64 |
| 3, as it is now: with [evidence on the beat](evidence-on-the-beat.md), and the narrower heartbeat below | 2.93 | 1.34 | 2.83 | 1.74 |

So readings keep links awake, and estimates hardly ever do. I expected one beat for the island to be cheaper, since two rounds in three would then touch no code of the links. It was not.

CPU in µs for a controller's round, for the squall of 1,000 in strict time on 16 cores of an idle EPYC. One build of the second row served for all but the first, on the seeds 60301 to 60303.

| | |
|---|---|
| `a3b90305` | 104, 111, 102 |
| rest switched off | 116, 121, 112 |
| a beat for each node | 93, 96, 86 |
| one for the island | 91, 96, 92 |

**Rest by itself gives 0.77 to 0.80.**

## Heartbeats

An island of 60 signs 0.75 readings a round, so no link would rest if each had to go on at once. One that only renews the last waits for the beat, while its age plus a beat for each hop to the furthest node is within the flood's 50 rounds. In a wide island that is never.
At first I let any move short of news wait. Share estimates then lay 12% further apart, as nodes held different boards for longer. Now a move of over 0.004 goes on at once, which leaves 7%.

## What I had wrong

**Malware sent in every round.** That was simple, and a test showed it to be a tell: a `spoof` of nothing could be told from an honest node by its pace. Now an attack gets a draft for a link at rest, which leaves only if it is changed.
So `spoof` and `drive` keep the beat. A draft that stays behind is on record as a lie that was lost, which starts deadlines no later than before.

**A replay of one round got away.** Its proof needs the message before it, and at rest that was not sent. Each message now has the sum of the estimates of its sender's last beat, in one more word, and the receiver holds that against what it heard.
That was not enough. After a lost beat nothing was left to hold it against, and a model that had not written the code found `caught` broken in 35 of 300 seeds, where it had been 10.
Now a false quote is also held against true ones that come after it, and against the age in the datagram's own lease. That leaves 5 of 300.
The check for a leap of the estimates has the same need. It matters only behind a wide gate, so a wide gate counts as news.

**Stepped voltmeters.** One test with steps of 1% began to fail, and an expected failure to pass. Over 300 seeds of the first, 40 broke `agreement` before and 43 with rest, so single runs there are a toss. No link rests on such an island. That is caution, and no measured gain.

## The trials

These are 4,000 usual and 1,000 wide scenarios from seed 91,000,000, on `0efbfb83` with and without this change, and before the last mend of replays. No liar lulls in them.

| | without rest | with it |
|---|---|---|
| failed: usual; wide | 158; 38 | 157; 38 |
| of those, only here | 8 | 7 |
| unsafe with a cause; false alarms | 412; 0 | 414; 0 |
| rounds to isolation, as a part of their limit: mean of the runs' worst | 0.094 | 0.094 |
| the same until the island leaves the liar out | 0.112 | 0.112 |
| share estimates apart, as a part of their tolerance | 0.113 | 0.121 |

All seven new failures have estimates just apart, among liars or broken sensors. I ran each again with other seeds of its noise and weather.

| seed | part of the tolerance: without rest, with it | other seeds that fail: without, with |
|---|---|---|
| 91000358, wide | 0.996, 1.016 | 0, 0 of 12 |
| 91001117 | 0.78, 1.015 | 5, 2 of 12 |
| 91001492 | under 0.75, 7.0 | 2, 0 of 12 |
| 91002522 | 0.996, 1.008 | 1, 0 of 12 |
| 91002602 | 0.87, 1.023 | 4, 5 of 12 |
| 91003053 | 0.998 of the shares', 1.12 of the voltages'. It also breaks `safe`'s 20 rounds, with a cause. | 1, 1 of 4 |
| 91003354 | 0.999, 1.020 | 4, 3 of 12 |

In 91001492 a cut leaves a minority beside `stealth`. With rest a node came to suspect that liar in round 343, and its piece then swung.
Four converters, three of them at a limit behind a droop of 0.01, break `agreement` in 14 of 40 seeds without rest and in 16 with it. A test of one such seed had passed by luck.

With `lull`, a liar sends only in every third round, and gives a lease for whatever it is sent. `fuzz` and `attack` draw that for a quarter of the `byzantine` tactics and forgers.
In 240 of those scenarios with all such liars lulling, 10 failed where 9 had. The new one, 91000537, has a meter that is trusted again too soon, and fails alike on links that never rest. In two, a forger took all of its 50 rounds to be left out. I did not trace those.
After the last mend, 138 other scenarios with `replay` or `frame` had no false alarm.

## Against `a3b90305`

`ba750849` took turns with it on the seeds 60311 to 60313, in strict time on 16 cores. The host took cores away during the first squall of `a3b90305`. This is before the ring of turns.

| µs for a controller's round | `a3b90305` | `ba750849` | target | |
|---|---|---|---|---|
| the squall | 140, 109, 114 | 92, 99, 108 | 0.55 of it | missed: 0.91 and 0.95 in the quiet pairs |
| the squall of 500 | 109, 107, 107 | 90, 90, 93 | 0.7 | missed: 0.85 |
| the surge's first 900 rounds, with dense islands whose loads swing | 122, 118, 116 | 102, 99, 100 | 0.7 | missed: 0.84 |
| the controllers' own processes at rest | 93, 85, 92 | 67, 74, 75 | | |
| the attack's first 20 rounds | 161, 148, 151 | 141, 149, 157 | 1.3 of the row above | missed: 2.0 to 2.1, from 1.6 to 1.8 |
| 500 with an empty subclass | 311, 306, 319 | 193, 186, 209 | 1.3 of the built-in | missed: 2.1 to 2.2 |
| virtual islands of 16 | 9.0, 7.5, 11.3 | 5.8, 6.3, 7.4 | | |
| the same with an empty subclass | 17, 15, 19 | 12, 14, 15 | 1.3 | missed: 2.0 to 2.3 |
| virtual islands of 256 | 43, 34, 46 | 33, 35, 38 | twice those of 16 | missed: 5.1 to 5.7 |

**The peak did not get cheaper,** since every link has news then. The three ratios got worse, because only their denominator fell.
In one profile on a busy machine, the peak cost 98 µs more than rest: 24 in the kernel, 24 in compiled Python, 17 in the interpreter's library and 14 in signatures. No function had over 3 of that. Records had about 6 of the compiled part, so handling them in place was not built.

A link at rest brings nothing in most rounds, and each of those made the receipts ask the kernel for the socket's drops, at 1.3 µs. Four rounds now share one look. That was not timed apart.

## What it costs

- The record of a real network's losses counts datagrams. A black hole of 11 to 16 rounds, on a link at rest, now takes fewer than the 11 that make a silence. No node goes `stale` by it, unless the scenario's own loss adds to it.
- A user's policy gets every message as before, so it gains nothing, and its cost over the built-in one has risen.
- A liar that changes every message sends three times as often as its neighbors, and `received` shows that in a data set. With `lull` it does not.

## Rest hid short outages from the judge

A model that tested from outside dropped both links of a node for 13 to 16 rounds with nftables, beside a scenario's loss of 10%. One of 6 runs, with 480 such holes in all, broke `agreement` falsely. A `silence` needed 11 lost datagrams, and a link at rest had sent fewer.

Counting each lost datagram three times would also have made a real loss of 7% an excuse, where it takes 21%. So only an unbroken row counts by its rounds: all that left on a link was lost, for over 10 rounds from the beat before. That is built within a host, and 16 such runs then held.

Between hosts, CI then showed the same kind of fault: a real loss of 30% at one port left no `silence`, as too few were sent for 21 to be lost in 100 rounds. Counting in the last 100 datagrams would have kept the rate, but takes up to three times as long to tell. So a link between hosts never rests, and `--spread` saves nothing on those. Scattered loss within a host now counts [by its share](loss-within-a-host.md#one-rule-by-the-share).

## The rule in full, at 0.5.0

A node with nothing new for a neighbor sends to it only in every third round, on its *beat*. The neighbor goes on averaging the last message.
That takes a *lease* from each end, which names the newest message that it holds of the other. So the node sends in every round:

- after news, until the lease shows that it has arrived. News is a move of its estimates or share, a change of its mode, any record, and any reading that is more than a heartbeat;
- while the neighbor has news, or the node does not use that neighbor;
- once the lease's message is 9 rounds old, as after two losses in a row or on a slow link.

A node gives no lease while it joins, has only one usable neighbor, or weighs far ends' samples, as a meter does. No link rests if voltmeters read in steps of 0.005 or more, nor does one between two hosts.
**Any other policy, and a node with a program, gets a message from each neighbor in every round.**

A heartbeat waits for the beat only while it can still cross the island in time. A node that is [short of time](../docs/live.md) sends on a leased link only once in up to 4 rounds, but for its own proofs and what may have been lost.
