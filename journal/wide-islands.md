# Agreement on wide islands

## The problem

`agreement` was not judged above 64 controllers or 8 hops. With those limits lifted, 12 of 48 drawn islands broke it ([wide.py](../experiments/wide.py), seeds 0 to 47).
I expected readings to outlive their 130 rounds, or load steps to settle late. Neither showed: the slowest reading took 60 rounds over 39 hops.
All 12 had over 100 nodes and 26 hops, and all broke in rounds 200 to 207, by their voltage estimates.

The estimates that those nodes sent were within 0.001. The reported ones were not, because each is kept among [the voltages that all may report](common-voltages.md), which rest on readings.
The middle of a long island hears a majority some 30 rounds before its ends, and restores the voltage first. Readings of that tilt, 0.012 high, stand for a turn of 80 rounds and then take up to 60 to be replaced. So they let go of different nodes at different times.

## Options

Each ran on the start-up of the 64 islands of 24 hops or more among seeds 48 to 247.

| a node's reading counts | over 0.005 after round 200 | worst |
|---|---|---|
| as it was signed | 39 | 0.0115 |
| as having moved as much as this node's own voltage since | 7 | 0.0073 |
| as reaching the mean, once this node's own has moved by more than news | 0 | 0.0047 |
| **as having moved by up to twice as much** | **0** | **0.0044** |

Once is too little, since the tilt itself is in the difference. Twice needs no threshold. It cannot touch `range`, as each node still clips its report to what it has proven.

**It must not apply to small islands.** I first made it general. On 252 paired seeds of the wide fuzzer, voltage estimates used over a tenth more of their tolerance in 15 and less in none, and one broke it.
A load that moves one bus makes that node think that all have moved. In a small island, news replaces a reading within 27 rounds, so there is nothing to gain. It now applies where a turn outlasts a flood, which is from 67 nodes, and smaller islands keep their bits.

## Result

At 24f4531a, 326 new islands ran: seeds 1000 to 1103, and 2000 to 2221. `agreement` was judged in at least 53% of each one's rounds, and held on 317, which is 97%. The target was 99%. No other promise broke.

All nine failures are among the 88 islands of 26 hops or more.

| islands | what broke |
|---|---|
| 7 | True shares were still 0.020 to 0.036 apart, 200 rounds after a quarter of the loads had stepped. |
| 2 | Estimates were 0.005 and 0.007 apart after the start. |

I traced none of the seven. My guess is that a share's error counts only as far as a neighbor shows it, so that it spreads along a long island as heat does. Nothing has been tried against that.
