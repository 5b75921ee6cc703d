# How long a restarted node waits, and how an absent one returns

The waits and the records have since changed: see [isolation-records.md](isolation-records.md).

## The problem

The last campaigns of 5,000 fuzz seeds had no break of `durable`. Two of 25,000 each (9400000 and 9430000 on, at 11c22bf)
broke it once each, which I had thought true by construction. A node on an old disk gave up on the only neighbor that
kept its isolation after 14 rounds, and trusted the liar for 4 to 7. In seed 9403212 it heard that keeper, but a delay spike
kept the keeper from hearing it. In 9448578 a spike hid the keeper for 19 rounds.

## Options

The last column is from an independent check: 7,523 islands with restarts beside dead, slow and one-way neighbors, and liars
that falsify their echo. It counts those that break `agreement` and did not at 11c22bf.

| wait | both seeds | newly broken |
|---|---|---|
| 14 rounds for any neighbor that is not linked (11c22bf) | fail | |
| 30 for a silent one, 60 for one that is heard but does not hear (a36ac09) | hold | 62, about 5 of them from the next section |
| **30 for a silent one; for one that is heard, only while its digest differs (44d84b2)** | hold | 6, and 2 mended |

I had thought that waiting costs only time. But a joining node is a gap in a ring, and with 30 to 50 ms on every link a ring has
no 50 rounds to spare. The fuzzer showed none of this, since it never makes every link slow. The digest was in every datagram
all along.

The 6 are all on links slowed by 20 or 50 ms. I kept the 30 rounds: using a known liar is worse than agreeing late. No finite wait is
sure, for a dead keeper and a delayed one look the same.

## Isolated nodes that vouch for each other

Of the 92 failures of the first campaign I traced three (9409477, 9415841, 9415997) to isolated colluders that swung their converters,
by 0.35 of share every 45 rounds in the first, and shook the healthy ones. Several more looked alike. The controllers underneath were honest. They took each other's receipts for proof of being counted. In a
tree they also heard every piece, saw a majority that no healthy node saw, and restored the voltage alone.

| a node is cut out if | outcome |
|---|---|
| no neighbor acknowledges its readings | the swings |
| also if more than `f`, or all, of its trusted neighbors say that they have isolated it (a36ac09) | 92 to 85 on the seeds that I had looked at, 111 to 106 on fresh ones. But a large liar that only two neighbors had isolated stood still while the rest counted on it. |
| the same, unless its own reading comes back to it | No effect: readings are never sent to their origin. |
| **if more than `f` say so, only their receipts count (44d84b2)** | Mends that liar, and fewer of the swings (not 9415997). |

## Two returns that were wrong

- A node that was long cut out returns at 0.0002 of share a round, since a liar's return is no event and must not end the quiet.
  An honest node back from a one-way cut did so too, and was still 0.3 off 200 rounds later (9461708). A neighbor that becomes
  trusted again now tells the two apart.
- On a full disk a node goes back to its committed setpoint. If the disk was also old, that was the setpoint of round 0, and
  the node stood 0.24 of share off for good (9462627). It now goes back only to a disk that has answered since the start.

Limiting the return after a short absence too, to 0.002 a round, took the worst stealth run from 0.0067 of added spread to 0.0063. It was not kept.

## In all

Over the 25,000 seeds from 9430000, 11c22bf fails 111, a36ac09 107 and 44d84b2 111 again. So the count did not move. The break of `durable`
and those two returns are gone, and marginal cases of `agreement` came and went.
