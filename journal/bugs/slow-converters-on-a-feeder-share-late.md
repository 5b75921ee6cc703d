# Slow converters on a feeder no longer shared within 200 rounds

A model that tested [the new gains](../law-on-any-data-sheet.md) found it: 12 nodes, a droop of 0.02 and `lag_ms = 100`, with no event. The release held.

The damping slowed every move, also those that the lines already make slow. Now the setpoint leads, so that [the lag drops out](../lag-out-of-the-loops.md).
A node that stops in the midst of a step holds a setpoint that leads its converter. I first shortened every stride for that, and a feeder at a droop of 0.01 then took too long.

The test is the kept case of this name.
