# Why a quiet grid was not quiet

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

At 7e27185, 92 of 5,000 fuzzed scenarios broke `agreement`. I had put that down to f = 2 on sparse graphs, and expected
to mend it in the estimates. Plotting 32 of them showed something else. In a dozen, the *true* shares lay flat for
a hundred rounds and then jumped by 0.02 to 0.5, long after any event. The estimates only reported it.

The setpoint that moved first was mostly that of a hijacked node. Its controller runs on under the malware, and no
promise covers it, so I had never looked at what it does.

| who jumped | why |
|---|---|
| an isolated node | Its neighbors fed it the census only while they heard it. It counted a few stray readings, and went to their share at full gain. |
| two isolated nodes with much of the rating | They took the voltage step too, which the others had sized for fixed sources. The loop gain was 2, and the island rang. |
| a forger that fakes restarts | Neighbors echoed the false incarnation, so its controller held and steered by turns, between two setpoints. |
| either end of a link that loses 90% | The link came up for some rounds, two pieces merged, and it went down again. |
| everybody | One liar in four nodes moved the mean voltage by 0.010, and that counted as gross. |

## Options

Failing scenarios of a fresh set each time, so the counts carry a noise of about 4. The judge became stricter at
47c18cf, between the first two rows. Forgers and honest suspects are in proof-and-doubt.md, and not counted here.

| controller | agreement, range or safe broken | per 3,000 |
|---|---|---|
| 7e27185 | 93 of 5,000 | 56 |
| bc81dc7: estimates by the census's date, isolated nodes always fed and loosely following, patchy links left out | 19 of 2,500 | 23 |
| 570c5bc: a minority steers only for 150 rounds after a stir; voltage steps sized by the disturbance | 24 of 2,500 | 29 |
| 6f2fa49: a cut-out node comes back gently | 30 of 3,000 | 30 |
| 316d3fa: a leash in place of that time limit | 20 of 3,000 | 20 |
| a264c5c: each step of the census averaged (estimate-anchor.md) | 16 of 3,000 | 16 |
| 1efbde8: secure censuses (thin-census.md) | 17 of 3,000 | 17 |
| a837ec1: an early count stands only until the next | 10 of 3,000 | 10 |

Four campaigns of 5,000 followed, with all promises counted and a small fix between each: 16, 17, 21 and 25 failed.
docs/fuzz.md has the last. Most of the gain came from the first step. After it, several fixes
removed one kind of failure and brought another, and only the fresh sets showed that.

## What failed

- **Adaptive gain for outliers.** A node whose error had not halved tried 1.6 times harder. Censuses overlap, so the
  error that it saw was from before its last move, and it overshot to a share of 1.5. It was never committed.
- **The exact impedance of one converter against the rest.** It is right for the converter's own share and wrong for the
  *gap*, since the others move the opposite way. Islands of four with one large converter diverged. The factor is
  1 − its part of the rating.
- **A time limit on a minority's steering** (570c5bc). An honest node that missed its window stayed 0.3 off for good.
  The leash limits distance instead. It too stranded honest nodes on weak lines, so it does not hold against five nodes
  that agree.
- **Telling a node that it is isolated by its neighbors' word.** Two liars could have told an honest node so. It now goes
  by whether any neighbor's receipt shows its reading. My first version asked before the receipts could have come, and a
  whole clique thought itself cut out.
- **Judging a link by serial numbers.** A forger renumbers, so it became `stale` for good and was never `suspect`:
  85 of 2,500 scenarios.
- **A "restoring" state for the voltage.** Nodes entered it at different times. One node then pushed the voltage alone,
  and sat 0.14 of share from the rest. The step is now a function of the last two censuses only.
- **Backing off whenever a broken sensor shows an overload.** A drifting sensor crosses any limit sooner or later, in a
  quiet island: four new failures for one mended. It backs off only just after the fault or a disturbance. Even so, a
  sensor that had drifted for 750 rounds made two of Tarnvale's islands settle in 111 and 123. A sensor that has strayed
  in a calm grid is now ignored.
- **Forgetting the joining.** A framer kept its three neighbors joining for 120 rounds. They were in the census as free to
  move, so the others waited for them, and the voltage sagged to 0.99. The old gross-error rule had hidden that.

## What is left

Most remaining failures have stealth colluders in a split island, where the true mean is still moving at round 200, or
liars that hand connected nodes different readings just before a count. Counting each census once, at a fixed age,
would end the second kind, which also broke `agreement` by 0.0001 in 2 of 144 runs with colluders on a ladder. It would also cost a third of the settling speed, by my estimate, and was not built.

Both kinds were taken up later, in surveys.md and consistent-steps.md.
