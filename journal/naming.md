# Naming a liar that leaves no proof

The rows of `spoof` measure [a flaw of that attack](consistent-lies.md). [A later entry](self-doubt.md) narrows the check of a node's own voltage against its lines.

## The problem

At 199df50 a liar that ran the honest code on false readings was hardly ever left out. I ran such a liar on 48 islands of 16, seeds from
8200000. With its share off by 0.03 or 0.5, all its neighbors left it out in none, alone or as one of three. With its voltage off by 0.01 or
0.05, in none alone, and 6 of 48 liars in threes.

## What doubts give

`python -m studies naming --seed 8200000` at d532caf: Tarnvale's four kinds of island, 5% loss, droop error 0.1, a lag of 20 ms, and 120
liars for each row. A liar is named when every healthy node of the island leaves it out. A false signed voltage counts only where the wiring
allows naming. Harm is the worst over all runs, against the same seed without liars.

| lie | one liar: named | rounds: median, p95 | mean voltage moved | three: named | rounds | mean voltage moved |
|---|---|---|---|---|---|---|
| `spoof`, share 0.001 to 0.5 | 120 of 120 | 4, 6 | 0.0006 | 120 of 120 | 4, 6 | 0.0007 |
| `spoof`, voltage 0.0005 to 0.05 | 120 of 120 | 4, 6 | 0.0006 | 120 of 120 | 4, 6 | 0.0007 |
| signed voltage 0.002 | 0 of 71 | never | 0.0003 | 0 of 50 | never | 0.0006 |
| 0.004 | 1 of 71 | never | 0.0004 | 0 of 50 | never | 0.0010 |
| 0.006 | 42 of 71 | 244, never | 0.0010 | 24 of 50 | never | 0.0019 |
| 0.008 | 68 of 71 | 6, 165 | 0.0011 | 49 of 50 | 5, 84 | 0.0019 |
| 0.01 | 69 of 71 | 5, 7 | 0.0011 | 49 of 50 | 5, 7 | 0.0019 |
| 0.05 | 69 of 71 | 5, 7 | 0.0031 | 49 of 50 | 5, 7 | 0.0075 |
| signed share 0.03 to 0.5 | 0 of 120 | never | 0.0002 | 0 of 120 | never | 0.0006 |

No row added more than 0.0004 to the spread of the shares, or 0.0009 to their peak.

The size of a `spoof` does not matter, because it is named by its setpoint, which starts afresh in each round. A liar that also keeps that
consistent is the row "signed share": never named, and one vote in a median. I traced one voltage of 0.05 that was never named, on other seeds. One of its two
lines carried 0.004 of the rating, which a sensor cannot tell from an open line.

## A node's own sensors

The check does not use the converter's inner reference, as a controller is told only a bound on the lag. It keeps an interval for the
reference, from the setpoints that its samples show.

| rule | without it |
|---|---|
| one sample against the data sheet | |
| the running mean, too | At a droop of 0.02, a current that is 0.15 off hides in the noise. |
| a step or a creep of that mean | A voltmeter that is good to 0.5% hides it for good (the fuzzer's seed 1151 at 2585584). |
| its own voltage against its lines | Two faults that cancel on the droop line left it `suspect`, where `faulty` is promised. |

I wanted one rule for step and creep: flag the sensor when no fixed gain error explains all samples so far. But a small repair then leaves
it on the edge, and noise flags it hundreds of rounds later, when it is healthy. So a step is flagged within 48 samples or never, and then
becomes the usual. The price is that a fault which the data sheet cannot see is trusted again after 130 rounds. The same samples are those of a node that
started with the fault and was mended, which must be.

## False alarms

The first soak (`python -m studies soak --seed 8100000` at fef0108) had no false isolation in 1.25 × 10⁹ link-rounds, but five false alarms in two runs. A doubt
is held for 130 rounds, and a signed copy counts for 130 more. When its signer crashed or its reader was paused, a mended node was `faulty` again
after more than 200. The verdict now takes a neighbor's doubt of itself from its newest message (e925b13), and a doubt of a reading lasts from that reading's date.

## What is left

A single forged message that lies inside a gate which the receiver gave in the last 25 rounds is not named. The fuzzer found one at start-up, where the
forged share was what the receiver had read three rounds before. Doubting a jump in the estimates, as in the setpoint, would catch it. That was not built.
