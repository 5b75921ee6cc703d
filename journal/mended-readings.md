# What a mended sensor read

[`range` by the links](range-by-the-links.md) left two corners in which the verdict said `broken`.

## One step outside

A sensor that reads in steps flips in good health, so the survey let one step count as no change. A new liar that moved by one step therefore counted at once, beside the last reading of a sensor that had just been mended.
This had been read off the code and never run. With steps of 4 V, an estimate lay 0.0105 outside the range.

Now a node may have been a step away in between, but it must have said the value at some time before the survey's moment as well as after it. A new liar has not.
On 30 seeds of the kept case with steps of 7 V, voltage estimates part in 2, as before. If only the newest reading counts for the time after, they part in 7.

## Sensors that were too many to doubt

Broken sensors take an island outside the assumptions, nodes follow them, and then they are mended. The judge gave each node only the time that the first news takes.
The known issue said that this needs a cut. It does not: with all links up, the same island broke `range` for each of three sizes of repair, since estimates move gradually and safe ends are remembered.

I looked for a rule first.

| rule | why not |
|---|---|
| Flood an alarm when a link falls silent, and forget all safe ends on it. | Any liar can raise it in each round. |
| Sign which links are silent, and count only the nodes in reach. | It does nothing without a cut. A liar that comes and goes wipes the memory of safe ends, which a drifting median needs. |
| Forget an end once a reading that backed it has changed. | A repair looks like noise, so all would have to sign in each round. |

None was built, because all fail for one reason, which `tests/judge/test_mended_worlds.py` runs with and without a cut.
A row of light nodes must follow a heavy majority. The node between the two sides is mended, and reads light. Its neighbor cannot tell that from an old liar's whim, which is no event, so `agreement` is due.
The far end of the row has heard nothing yet, and must stay. So the neighbor cannot leave by the judge's deadline, nor before it is sure that its whole piece knows.
Delay spikes that are no fault make that 11 rounds a hop, and the test has a piece whose far end knows nothing for the whole window of 200 rounds.

The exception `mended_readings` is narrower than counting such a node as compromised for 200 rounds, which would judge nothing in that time.
Every estimate is still judged. The range only widens to what the nodes that are healthy now have read, and only if the island really was outside the assumptions in the window.
A mended sensor and a new liar that never overlap get no exception.

It first lasted for the whole window in every island. It now lasts for what the worlds force: 11 rounds for each hop across the piece and for the one into it, and the time to get a message through.
The fuzzer stays inside the assumptions, so `experiments/mended_sensors.py` breaks and mends most sensors of its islands. With one biased sensor at each node, none of 150 runs needed the exception.
With two that are biased along the droop line, 2 of 200 did. All 350 kept `range`. But a short piece that is cut off at the repair [does not](bugs/safe-ends-outlast-a-repair.md).

## The exception was first too wide

A model that checked it took an island outside the assumptions for round 30 alone, and biased another sensor from round 100 to 200. An estimate 0.1 off in round 210 was excused, though nobody had to follow that sensor.
A reading now counts only if it is from before the island came inside.

## Then too narrow, beside a liar

The hops were counted through healthy nodes alone. But a liar in the row can replay what a healthy node would have sent. It cuts a row of eight into two short pieces, and neither end can tell.
The judge then asked one end to leave after 45 rounds, and called the other `broken` after 67. For 88 rounds, both get just the inputs of worlds in which they must stay.
So the hops through compromised nodes now count too.

That was wider than the proof for a liar that has given itself away. A hop no longer counts if its healthy end has left the other out when the island comes inside. The judge reads that from the recorded marks, which can only shorten the time.

## A short piece that is cut off

A chain of four loses its only link to the majority as that is mended. It is due back in range after 45 rounds.
All four begin to move after 108, when the majority's readings have run out, and are back after 155. The verdict is true.
I tried chains of one, two and four with four sizes of repair. All twelve broke `range` with the cut, and none without.

These rules were weighed on paper, and not built:

| rule | why not |
|---|---|
| A shorter life for readings | A node at rest signs once in 80 rounds, and a flood may take 50. Both would have to fit into 45, in every island. |
| Each node leaves once it has heard of the cut. | Neighbors hear up to 11 rounds apart, and the way is 0.13 long. A liar that falls silent looks like the cut, and `agreement` is then due. |
| The last node signs the round of the cut, and all jump a fixed time after it. | A liar in that place releases its word just in time for its neighbor alone. Each hop would need its own deadline and signature, as in Dolev and Strong's broadcast. |

Two searches found no worlds that force the wait, and I took the last rule for one that would work. Both counted a hop's delays and losses apart: at most 11 rounds for a spike, and 13 for losses.
But a live node may skip 10 rounds at a time with no fault, and a controller does not know its engine. The two multiply. If the node beyond the link runs one round in 11, each lost message costs 11 rounds.

`tests/judge/test_cut_worlds.py` runs that. The link loses 20% in both worlds, and in the second all are healthy and the island is quiet. The chain must then stay with the majority, which may not come to meet it.

| messages lost in a row | the chain's far end has the same inputs for |
|---|---|
| 2 | 46 rounds, which is past the deadline |
| 12, the most that the judge's terms allow for | 156 rounds |

So no rule keeps both promises there. The second world is far-fetched, and on a link that loses nothing it forces only 21 rounds a hop.
I therefore did not widen the exception. The estimate is out of range, and the verdict goes on saying so. `test_the_controller_has_left_them_by_then` stays an expected failure.

## A lone node

That argument fails for a piece of one, which owes nobody agreement. It followed the old readings just as long, for no reason. Now a node that trusts no neighbor keeps its report among its own recent samples. What it sends and steers by is unchanged.
The judge gave it 12 rounds. One gap and one spike, with no loss, keep it in the dark for longer than the 20 of `hold`, so it now has those 20.
