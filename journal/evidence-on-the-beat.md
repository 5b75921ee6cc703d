# Evidence on the beat, and a late node's datagrams

These two continue [isolation records in an attack's peak](records-in-the-peak.md), and rest on [the leases](links-at-rest.md).

## Evidence

Bare records are everywhere after 7 rounds, and the other 13 of the peak were mostly evidence that follows them. It changes no decision, so a link now begins a piece of it only on its sender's beat.
In a virtual squall of 500, that took the datagrams of the attack's first 20 rounds from 3.01 to 2.71 for each node and round. It moves work out of the peak and saves little. Its CPU was not timed apart.

At first every piece waited for a beat. A liar chooses the length of its evidence, and 2 kB then took 18 rounds for each hop. So a record that has been begun goes on in each round, and a hop takes at most two rounds more than before.

Further records about a node that over `f` have isolated could wait too. I did not build that: all accusers sign in one round, so their records share datagrams, and waiting would add pages.

## A late node

A node that is short of time did the least work in all but one round of its stride, and still sent to each neighbor in each. Now it skips a leased link in those rounds, unless it has a proof to hand over or is near a limit.
To its neighbors that is a link up to 3 rounds slower, which the stride was already chosen to afford.

The squall of 1,000 on 8 cores, in strict time, on the seeds 60301 to 60303. None of these runs was conclusive.

| | µs for a controller's round | % of rounds missed |
|---|---|---|
| with rest alone | 91, 93, 95 | 14, 16, 17 |
| and this | 85, 87, 91 | 9, 11, 13 |

That build also put off the repeat of a lost reading. On a chain of nine hops at 20% loss, with all nodes at the longest stride, a reading then grew up to 146 rounds old before the next came, where 130 is its life. It had been up to 130, in 60 seeds each.
So repeats are sent as before, at a part of the gain above.
