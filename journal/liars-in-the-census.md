# Keeping liars from steering through the census

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

The first stealth colluders broke agreement in Tarnvale at once, with share estimates 0.038 apart. They
never touched an estimate's range. They moved the census's mean voltage by about 0.002, every honest
node corrected that at full gain, and they did it in different rounds. With a droop of 0.05, 0.001 of
setpoint is 0.02 of share.

## Options, in the order tried

Worst spread of healthy share estimates in quiet rounds, three colluders on a 16-node degree-3 graph,
6 seeds, a load step in the middle. The limit is 0.005.

| controller | edge of Ohm's law | contests lines | unchecked | equivocates | stalls |
|---|---|---|---|---|---|
| full gain, shares clipped to the fence | 0.011 | 0.030 | 0.062 | 0.120 | 0.047 |
| + full gain only after a disturbance; count at three in four | 0.0025 | 0.0025 | 0.0025 | 0.0036 | 0.043 |
| + mean voltage by quartiles and lines, fence followed slowly (0107f52) | 0.0025 | 0.0025 | 0.0025 | 0.0026 | 0.0024 |

The full-gain controller is 02df337.

A disturbance must be something that a minority cannot fake: the fenced mean share moves, or the bulk of
the shares widens from rest. Width alone would not do, because liars widen it themselves while the gain is
high, and would keep it high.

## What failed

- **Blaming the share coupling.** I first worked out loop gains through the line model and set the widening
  to zero. The first row above is that. The cause was the voltage.
- **Waiting for stragglers.** Colluders handed in readings 22, 44 and 66 rounds late, and each reset the
  wait. Counting at three in four fixed that, but with absentees counted as possible liars the two fences
  can cross. Refusing such a tally left two populations steering on different epochs (8 of 32 runs broke).
  Trusting it broke *range* in 3 of 1,000 fuzzed scenarios. Now it steers and vouches for nothing, and is
  counted again once the absentees are given up. I forgot that recount at first, and the last fence then
  expired after plain crashes.
- **Overlapping censuses** settled odd and even epochs on two levels, and setpoints flipped between them
  every 12 rounds. At rest a new target is now averaged with the last.
- **A false isolation.** A liar signed a reading of 1,000 per unit and dominated a two-node census. An honest
  node's input then left the wire format's bounds, and its neighbors isolated it for a malformed datagram.
  Review found it; no run had. The controller now forces its own message to be lawful, whatever the policy
  put in.

## The minority's census

A piece that hears only a minority cannot tell a partition from liars who relay nothing.

| rule for a minority's fence | honest cut plus load step | hidden by liars |
|---|---|---|
| always trust it | holds | range broken by 0.04 |
| never for shares; voltage clipped to the last majority's buses (0107f52) | 13 to 16 of 50 islands broken; honest nodes suspect each other for good | still broken, by 0.009 |
| trust it if it is near (3f6c24f) | 0 of 50 | broken by about 0.001 |

The middle row was the worst of both. The case is impossible, so the last row favors the common one and the
verdict names the other.

## Twins

Two signed readings under two incarnations prove nothing, since a restart looks the same. Halves of an
island can then hold different fences for good. At f = 2 on sparse graphs, where the fence is a median, that
can keep voltage estimates over 0.005 apart. Now both readings are passed on, and every node leaves their origin
out. That is remembered for 48 rounds. At 110, a node that had missed the twins while joining counted differently
from its neighbors until past round 200.

thin-census.md replaces the rule for a minority's fence above.
