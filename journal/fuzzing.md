# Fuzzing inside the assumptions

**Problem.** Written scenarios test the failures that their author thought of. In the first 600 fuzzed
seeds, 120 broke a promise, in nine different clauses. Four of them broke `range`, which had been
argued to hold by induction: the argument took the nodes in a census for the nodes in reach, and a liar
that is a node's only relay decides who is in its census.

**Staying inside.** The judge excuses whatever happens outside the assumptions, so a scenario that
leaves them tests little. Two ways to avoid that:

- *Use drawn events,* as a scenario file can. They respect `f`, but cannot be aimed. An attack next to a
  restarting node, in the round of its restart, would be left to luck.
- *Propose any event, and keep it if the island stays inside.* Chosen. Generating a scenario and checking
  it this way took 14 ms, against about 1 s to run and judge it.

The judge's own account of the assumptions checks the generator. It found two mistakes in the first 100
seeds: an island with no healthy node left passed as fine, and a reinstated node was not counted as
healthy again. After that it found none in 1,300.

**Shrinking went too far at first.** It removed any link that it could. Of the first seven shrunk
failures, all ended with a node of degree 1, and several as a chain. A chain agrees slowly for reasons of
its own, so the small file broke the same clause but no longer showed the same bug. Shrinking now keeps
the island's least degree, up to 3.

**One clause is not one bug.** "Share estimates apart" covered 79 of the 120 failures. Removing one kind of
event at a time from 60 of them separated stealth attacks, sensor noise magnified by a low droop, pieces
too small for a census majority, and plain slowness on trees. Only three seeds of a clause are shrunk, so
after a fix the campaign has to be run again, not just its kept files.

**Wider, for real converters.** Limits, trips and open lines are added after the loads have been fitted to the ratings,
and are not checked against them. An island that then cannot carry its load is a fair test: its incidents must have a
cause. About one scenario in twenty ends that way. Long spikes count as measured faults, so the judge now finds the
minority assumption left for a few rounds in one scenario in nine, and shrinking no longer refuses those.
[Searching for attacks](attack-search.md) lists what the wider fuzzer found.

## Large islands at their start

The fuzzer seldom puts an event in the first rounds of a large island, which is where [fewer readings](fewer-readings.md) changed the
controller. So its own parts were made to draw such scenarios, mostly of 20 to 64 controllers, and each ran at 732c9a8 and again after the change.
They had liars and broken sensors from round 0, load steps, mass restarts, halves cut off, slow lossy links and ladders of up to 32 hops.

Of 2,401 pairs, none had a false alarm or broke `hold`, `stale` or `durable`. One ladder broke `range` in both, as a known miss allows.
`agreement` failed about as often before as after, on partly different scenarios.

**One kind was new.** Two sensor faults that cancel on the droop line show only against the far ends' readings, and in an island of 64
the first of those now came as late as round 49. From round 0, such a node was `faulty` after 52 rounds, not 3. A shorter spread would have given back
what it gained. Instead a neighbor's messages stand in until its first reading: 6 rounds, and the same records wherever Ohm's law holds.
Where the far ends are not the node's neighbors, it still takes up to 25 rounds longer than it did, and one run of 100 went from 45 rounds to 63.
That placement was a miss already, wider than the manual said: 133 of 167 such runs broke `caught` at 732c9a8, and none of the 33 others.

**Another miss is older.** It needs most loads stepping again and again between almost nothing and the most that the island can carry.
Of 191 scenarios with one to nine such steps, the same 9 broke `safe` without a cause before and after. Six were run again without their liars, and
broke it still, two of them for a converter. In `two-steps-to-nearly-full-load.toml` the mean sags by 0.045, and each step keeps one bus low for 16 to 18 rounds.
Generated islands of 8 and 16 with default settings held under steps between 0.1 and 1.5 times their load. No repair was tried.

**The judge was wrong about very slow disks.** In 500 runs with repeated pauses and syncs of up to 300 rounds, it called `durable` broken in 10. The outside check,
run on three of them, did not. The store held the write that was still out, but the judge looked for its value only in the last 100 rounds, and took a round without a row for
a commit. It now accepts exactly the setpoints that the node has had since its last commit, and none of the 10 is broken.

## What a seed draws today

| part | range |
|---|---|
| island | 4 to 64 controllers; ring, radial or meshed lines; busbars and far buses; meters; ratings up to 50 to 1; droop 0.02 to 0.08 |
| links | random, ladders, bands, trees, hubs, cliques and barbells; `f` of 1 or 2 |
| network | up to 20% loss, duplicates, and spikes of up to 200 ms |
| plant | droop error, lag, coarse sensors, loads that never rest, PV under cloud, trips and open lines |
| liars | every attack; scattered, side by side, on a cut or on the largest converters; up to the largest minority |

Half of the events are timed to another one, and an event is kept only if the compromised stay few enough. The tests run each
file in `tests/tools/fuzz/cases/`.

## Beside the scenarios

`tests/attacks/test_hostile_datagrams.py` feeds controllers authentic datagrams with hostile contents, and `tests/attacks/fuzz_datagrams.py` runs the
same checks under atheris. `fuzz` simplifies the first three failures of each kind, with `--out` or for a single seed, while the same clause still breaks.
`attack` simplifies its worst trial while four fifths of the harm remain.
