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

## After that

At 24f4531a, 326 new islands ran: seeds 1000 to 1103, and 2000 to 2221. `agreement` was judged in at least 53% of each one's rounds, and held on 317, which is 97%. The target was 99%. No other promise broke.

All nine failures are among the 88 islands of 26 hops or more.

| islands | what broke |
|---|---|
| 7 | True shares were still 0.020 to 0.036 apart, 200 rounds after a quarter of the loads had stepped. |
| 2 | Estimates were 0.005 and 0.007 apart after the start. |

## Shares on long islands

I traced two of the seven. After the step, most nodes had moved by less than news, so the aim stayed old for some 80 rounds. All nodes then had an error of one sign.
A node acts on an error only as far as a neighbor shows it, plus 0.004. Along a gentle tilt that is the same for all, so all moved alike, the voltage loop cancelled it, and the tilt stood still. Later the last of it went at that same slow pace.

The table has the worst part of each tolerance that was used, on 16 seeds that had failed or nearly so. The first two rows are from 17 such seeds, 12 of them the same.

| what counts beyond the neighbors' gap | failed | true shares | voltage estimates | share estimates |
|---|---|---|---|---|
| 0.004, as it was | 9 | 1.83 | 1.15 | 2.62 |
| 0.008 | 2 | 0.85 | 1.13 | 1.22 |
| 0.004, at twice the loop's gain | 3 | 1.31 | 1.00 | 0.87 |
| **0.004 and an eighth of the error** | **0** | 0.85 | 0.94 | 0.83 |
| 0.004 and 0.18 of it | 1 | 0.68 | 1.12 | 0.80 |
| 0.004 and a quarter | 2 | 0.56 | 1.28 | 0.92 |
| 0.004 and half | 5 | 0.56 | 1.24 | 1.08 |

**I first took the second row, and was wrong.** On 172 new seeds it failed in 5, just as often as before. Any change reshuffles marginal seeds, so those that were picked for failing improve by chance. A larger constant still treats all nodes alike. A part of the error lets the worst move most.
Too large a part lets the old aim move the voltage, whose estimates then agree late.

With an eighth, 299 of 300 new islands held: seeds 4000 to 4299, of which 86 span 26 hops or more. `agreement` was judged in at least 53% of each one's rounds. In seed 4124, share estimates were 0.0051 apart in round 200.
It applies from 67 nodes, as the rule above does, so smaller islands keep their bits.

Once links could rest, at ced77bec, 298 of 300 more islands held: seeds 5000 to 5299. `agreement` was judged in at least 53% of each one's rounds. The other two span 36 and 37 hops, and their share estimates were 0.007 and 0.010 apart in round 200.
