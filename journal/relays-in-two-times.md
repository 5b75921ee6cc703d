# A relay in two times

## The problem

Energy is counted in the profiles' time, and a relay's 5 s to reconnect were in the run's. At `compress = 900` that is 75 minutes.
A 30 kW load that lost its supply for 15 minutes (7.5 kWh) was charged with 38 kWh, and with 120 kWh at 3600.

## Options

1. **Divide the wait by `compress`.** Not built. The wait becomes one round, and a failed try still takes the ten rounds of `shed_after_ms`. The grid would be collapsed for ten rounds in eleven, and `safe` would break only because of `compress`.
2. **Divide both times.** Not built. All delays become one round, so the order of shedding is lost, and a relay that is too slow for `safe` would pass.
3. **Close in the profiles' time only if that will last,** as a steady state of the stated grid foretells. Tries that are bound to fail keep the run's pace, so they fill 2% of an outage at any `compress`, as in a real grid. Chosen.

The first forecast allowed any share up to the current limit of 1.5. That was wrong: the controllers let the voltage sag to spare an overloaded converter, so the relay opened three rounds after each closing.
A village that had held `safe` broke it, with 250 incidents in place of 10. The forecast now asks for `limits.share`. As an attack can also prove it wrong, a forecast that has failed counts again only once it has said no.

A battery counts with what it could give for 200 rounds. Its charge is not lost by the wait, so this costs little energy.

## Measured

kWh not served, on the virtual engine. The village has three batteries, PV and two relays over one day. In the dark one its AC grid is away nearly all day, and its batteries are a third as large.

| case | | `compress` 3600 | 900 | 60 |
|---|---|---|---|---|
| A source trips for 15 minutes | before | 119.8 | 38.2 | 7.6 |
| | after | 7.3 | 7.4 | 7.5 |
| Only a weak line is left for 15 minutes | before | 117.0 | 37.5 | 7.5 |
| | after | 4.5 | 6.8 | 7.4 |
| The village | before | 15.7 | 15.5 | 5.9 |
| | after | 4.2 | 5.2 | 5.4 |
| The dark village | before | 246.7 | 170.1 | 147.4 |
| | after | 151.1 | 147.0 | 145.4 |

No verdict on `safe` or `agreement` changed. Two cells still differ by over 10%, by 2.9 and 1.2 kWh. At 3600, the ten rounds before a relay opens stand for six minutes, in which a load of constant power is served at a low voltage. The next section mends both.

Of 1,252 drawn runs, 183 had relays and a load that went unserved. Each was run at `compress` 1 and 900, with the same rounds and a battery of the same reach in rounds. `safe` broke only at 900 in one, and only at 1 in another. No other promise differed.

## The rounds before it opens

The village's gap was no fault of the relay's timer, which is three rounds. Its charges agree at all three paces until the second battery is empty, at 22:36. The last one is then overloaded by a tenth, and the controllers take about ten rounds to lower the voltage to the relay's 0.9. At 3600 the relay thus opened at 22:41, and at 120 at 22:37.

1. **Open at once if the steady state says that it will.** Not built. It hides the sag from `safe` and from the extremes, so a relay that is too slow would pass.
2. **Count the rounds of the relay's timer alone.** Not built: in the village those are 3 of 12.
3. **Leave the physics alone, and book those rounds as not served.** Chosen. The span runs from the overload or the sag to the opening, less the part that it would take in real time.

A span counts only if it ends with the opening, or with a stated change while no other relay opens. So a load that another relay saves is served. A failed try does not count, as it fills the same part of any run.
An overload of over 50 rounds no longer counts, since the controllers have then settled and something else must open the relay.

| kWh not served | `compress` 3600 | 900 | 120 |
|---|---|---|---|
| The village, before | 4.20 | 5.19 | 5.37 |
| The village, after | 5.66 | 5.55 | 5.42 |

The weak line that cost 6 kWh in place of 10 is now within 2%, and so are a sag of 6 rounds and a relay of 300. The converters did give that energy, so the balance has it under `unaccounted`, and a battery is lower by as much.

The judge reads the relays' states from the `equipment` table, so stored runs keep their verdicts. `export` steps the plant again, and falls back on the recorded states.
