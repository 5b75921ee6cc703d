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

## What a seed draws today

| part | range |
|---|---|
| island | 4 to 64 controllers; ring, radial or meshed lines; busbars and far buses; meters; ratings up to 50 to 1; droop 0.02 to 0.08 |
| links | random, ladders, bands, trees, hubs, cliques and barbells; `f` of 1 or 2 |
| network | up to 20% loss, duplicates, and spikes of up to 200 ms |
| plant | droop error, lag, coarse sensors, loads that never rest, PV under cloud, trips and open lines |
| liars | every attack; scattered, side by side, on a cut or on the largest converters; up to the largest minority |

Half of the events are timed to another one, and an event is kept only if the compromised stay few enough. The tests run each
file in `tests/fuzz/cases/`.

## Beside the scenarios

`tests/attacks/test_hostile_datagrams.py` feeds controllers authentic datagrams with hostile contents, and `tests/attacks/fuzz_datagrams.py` runs the
same checks under atheris. `fuzz` simplifies the first three failures of each kind, with `--out` or for a single seed, while the same clause still breaks.
`attack` simplifies its worst trial while four fifths of the harm remain.
