# Slow converters on a feeder no longer share within 200 rounds

**Open.** A model that tested [the new gains](../law-on-any-data-sheet.md) found it: 12 nodes, a droop of 0.02 and `lag_ms = 100`, with no event. The release held.
The damping slows every move, also those that the lines already make slow. There was no attempt yet; the share's gain could make up for some of it.

The expected failure is the kept case of this name.
