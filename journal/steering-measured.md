# Steering, measured

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

The question was whether the census's target earns its code, next to a plain integrator on the neighbors'
estimates. update-rule.md has the design. `python -m experiments.steering`, at 90d324e, compares:

1. *shipped*: the target, plus a term on the neighbors' shares.
2. *no share term*: the target without that term.
3. *neighbors alone*: `setpoint += 0.025 * (1 - est_voltage) + gain * (mean_share - est_share)`, with raw
   shares as input. The census still feeds the voltage estimate and bounds both.

Rounds until estimates agree and until the grid is right, over six seeds with two load steps each, at 5% loss:

| island | steering | agree: median | max | right: median | max | runs broken | peak share |
|---|---|---|---|---|---|---|---|
| degree 3 to 6 | shipped | 34 | 35 | 27 | 35 | 0 of 6 | 0.9705 |
| degree 3 to 6 | no share term | 34 | 35 | 28 | 35 | 0 of 6 | 0.9784 |
| degree 3 to 6 | neighbors alone, gain 0.06 | 51 | 58 | 42 | 52 | 0 of 6 | 0.9437 |
| degree 3 to 6 | neighbors alone, gain 0.12 | 30 | 44 | 48 | 61 | 0 of 6 | 0.9431 |
| degree 3 to 6 | neighbors alone, gain 0.24 | 23 | 32 | 63 | 73 | 0 of 6 | 0.9423 |
| ladder of 16 | shipped | 36 | 40 | 27 | 34 | 0 of 6 | 0.9600 |
| ladder of 16 | no share term | 36 | 41 | 28 | 34 | 0 of 6 | 0.9567 |
| ladder of 16 | neighbors alone, gain 0.06 | 69 | 75 | 51 | 62 | 0 of 6 | 0.9439 |
| ladder of 16 | neighbors alone, gain 0.12 | 46 | 49 | 57 | 67 | 0 of 6 | 0.9432 |
| ladder of 16 | neighbors alone, gain 0.24 | 36 | 39 | 66 | 76 | 0 of 6 | 0.9423 |
| ladder of 32 | shipped | 52 | 54 | 41 | 44 | 0 of 6 | 0.9266 |
| ladder of 32 | no share term | 52 | 54 | 41 | 45 | 0 of 6 | 0.9281 |
| ladder of 32 | neighbors alone, gain 0.06 | 143 | 174 | 100 | 122 | 0 of 6 | 0.9218 |
| ladder of 32 | neighbors alone, gain 0.12 | 96 | 148 | 71 | 79 | 0 of 6 | 0.9219 |
| ladder of 32 | neighbors alone, gain 0.24 | 80 | 132 | 75 | 84 | 0 of 6 | 0.9220 |
| radial 64 | shipped | 68 | 69 | 50 | 51 | 0 of 6 | 0.9799 |
| radial 64 | no share term | 68 | 69 | 51 | 53 | 0 of 6 | 0.9875 |
| radial 64 | neighbors alone, gain 0.06 | 95 | 98 | 74 | 77 | 0 of 6 | 0.9378 |
| radial 64 | neighbors alone, gain 0.12 | 62 | 66 | 61 | 64 | 0 of 6 | 0.9377 |
| radial 64 | neighbors alone, gain 0.24 | 51 | 54 | 74 | 77 | 0 of 6 | 0.9378 |

With three stealth colluders on degree-3 islands, the worst of six runs of 4,300 rounds:

| steering | mean voltage moved | spread added, when quiet | spread added, after an event |
|---|---|---|---|
| shipped | 0.0014 | 0.0024 | 0.22 |
| no share term | 0.0016 | 0.0027 | 0.22 |
| neighbors alone, gain 0.12 | 0.0062 | 0.0030 | 0.15 |

The target makes the grid right up to twice as soon, and more than halves the worst time to agree on a
ladder of 32. Only with it do colluders move the voltage by less than 0.0025. It is not better everywhere:
the integrator's peak share is up to 0.04 lower, and colluders shake it less after an event. The share
term changes settling by two rounds at most.
