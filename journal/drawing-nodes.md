# Drawing nodes inside the assumptions

**Problem.** `island = "skerry-*"` with `count = 3` has to give three liars in every island, such that
no healthy node has two of them as neighbors. In a fleet, one island without a draw refuses the whole
file. So a method that works for nine islands in ten does not work.

**Measured** on 500 generated 16-node islands for each degree range, with `f = 1`, by listing all 560
triples of each:

| `degree` | triples that are valid | islands where picking one node at a time gets stuck | islands with no valid triple |
|---|---|---|---|
| 3 | 27% | 0 | 0 |
| 3 to 6 | 9.4% | 65 | 0 |
| 4 to 6 | 2.6% | 243 | 2 |

**Options.**

- *One node at a time, no going back.* At degree 3 to 6 it gets stuck in 13% of islands, so a fleet of 40
  would almost never load.
- *Sample whole sets until one fits.* Enough for three of 16, but the valid fraction falls steeply with
  the count, and it can never say that no draw exists.
- *Backtracking over all of an island's hijacks and sensor faults together.* Chosen. On small islands it
  is exhaustive, and a test compares it with plain enumeration.

The last column needed one more step. A generated island without room gets other links, with degrees
nearer the low end of its range. That bends the rule that events never change an island, but only for a
file that would otherwise be refused. In the table it happened to those 2 islands and no others.

**Wrong guesses.**

- The constraint is not monotone. It binds only healthy nodes, so a pair that exposes a node can become
  valid when that node is the third liar. The search puts such choices last instead of pruning them.
- A reinstated node was first counted as compromised for good, as the cautious choice. It is not
  cautious: the node is healthy again, and can be exposed. The judge found this in a fuzzed scenario.
- Forty islands of 256 took 64 s to load, and the search was blamed. A profile showed 0.5 s an island in
  `numpy.linalg.solve`, used to size the lines, on a machine busy with other work. Eliminating row by
  row, with no BLAS threads, and a cheaper search step brought it to 2 s.

## Many events in one island

Each choice of a node asked, for every turning point, which nodes every event had compromised: cubic in
the events. Each drawn `link` or `cut` looked through all the others. Now a calendar lists the hits in
each stretch between turning points, and the search keeps a count of each compromised set, so a choice costs as much as its event is long.

| drawn events, each overlapping the next | 199df50 | now |
|---|---|---|
| 250 sensor faults | 10.6 s | 0.08 s |
| 500 | 81 s, as reported | 0.14 s |
| 4,000 links and cuts | 3.1 s | 2.2 s |
| 8,000 | | 4.2 s |

The draws are the same, in these and in Tarnvale and the gauntlet on seeds 1 to 8. Events that all overlap are still quadratic.
The weather and the crash timeline had the same fault, and now keep their edges in order: a virtual run of 16,100 rounds with
8,000 named links and cuts takes 5.7 s, judging included.

## What a draw can count on

A generated island's lines keep every bus within 0.025 of the mean voltage while each load moves by 60%. Its random links include a loop through all nodes,
and span at most 8 hops for up to 64 controllers, unless `degree` is 2. Draws avoid splitting the healthy nodes. The search is bounded, and an island may
have 500 drawn hijacks and sensor faults.
