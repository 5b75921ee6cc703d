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
At first I let any move short of news wait. Share estimates then lay 13% further apart, at 0.13 of their tolerance on average, as nodes held different boards for longer. Now a move of over 0.004 goes on at once.

## What I had wrong

**Malware sent in every round.** That was simple, and a test showed it to be a tell: a `spoof` of nothing could be told from an honest node by its pace. Now an attack gets a draft for a link at rest, which leaves only if it is changed.
So `spoof` and `drive` keep the beat. A draft that stays behind is on record as a lie that was lost, which starts deadlines no later than before.

**A replay of one round got away.** Its proof needs the message before it, and at rest that was not sent. Each message now has the sum of the estimates of its sender's last beat, in one more word, and the receiver holds that against what it heard.
The check for a leap of the estimates has the same need. It matters only behind a wide gate, so a wide gate counts as news.

**Stepped voltmeters.** One test with steps of 1% began to fail, and an expected failure to pass. Over 300 seeds of the first, 40 broke `agreement` before and 43 with rest, so single runs there are a toss. No link rests on such an island. That is caution, and no measured gain.

## The trials

Of 2,131 fuzzed scenarios from seed 91,000,000, 85 failed without rest, and 86 with an earlier build that let wider heartbeats wait. Neither had a false alarm, and liars were isolated in the same rounds.

## What it costs

- The record of a real network's losses counts datagrams. A black hole of 11 to 16 rounds, on a link at rest, now takes fewer than the 11 that make a silence. No node goes `stale` by it, unless the scenario's own loss adds to it.
- A user's policy gets every message as before, so it gains nothing, and its cost over the built-in one has risen.
- A liar that changes every message sends three times as often as its neighbors, and `received` shows that in a data set. With `lull` it does not.
