# The plant's equipment in detail

These cases follow from the model in [the manual](../docs/plant.md). [Batteries](batteries.md), [reserves](reserves.md) and [protection](protection.md) have the reasons.

## Batteries and PV

An island with a battery needs one `compress` for all of its profiles.

PV with `mppt` is a source of constant power, like `generation_kw`: its current follows the voltage at once, also with dynamics, and fades above 1.3 per unit. That current stays within `limits.share`.
Together, such converters give at most 85% of what their section can take, which is its load and what the other converters may absorb. A battery asks for less over its last 5%.
So the PV is curtailed smoothly, and the other converters always hold the voltage. An island needs at least one of those.

A bus whose relay is open draws nothing from the grid, and still gives any surplus of its own `generation_kw`. 
It opens in the run's time, as that is the time of the sag. It closes in the profiles' time, once the grid has a steady state that carries its load within `limits.share`, and any batteries would last for 200 rounds.
Until then it tries once in each `reconnect_after_ms` of the run, and opens again.

On your own plant, PV is given the current that its power makes at the last round's voltage.

## The cut-out

- A node sends each isolation that it has synced or heard to its subject's relay, over their link, with that link's losses and cuts.
- The relay sees those before any malware does, and checks each signature itself. So up to `f` liars can neither trip an honest converter nor save their own.
- It shares its controller's power, so it does nothing while that has crashed or is paused. A converter that is disconnected stays so.
- Only a reinstatement reconnects it.

The others must be able to carry the load without the liar, and one that is never isolated stays connected. `rounds_to_disconnection` counts from its first lie.

## Energy

In the balance, a bus's load and generation count by their difference. With dynamics the records have only the ends of the rounds. So the capacitors are given what is left over, up to the change of their charge.

In a compressed run, the rounds from an overload to its relay's opening stand for minutes. Their load counts as not served, as it would be in real time, although the converters did give it.
So does that of a sag which ends before the relay opens, if it stands for longer than `shed_after_ms` and neither the controllers nor another relay ended it.

The common share is the median of the healthy converters that are at no limit. A converter counts as off it once it has been further away than 0.03, plus the ammeters' errors, for 100 rounds. The verdict lists such converters, and nobody isolates them for it.

## Dynamics

With every converter at its ceiling a collapse can last, where the default plant takes the higher operating point.

## When a reserve comes in

Reserves narrow their converters' limits in each round, by their section's loads, limits and charges, which no message can move. Batteries recharge with half of what is spare, at up to half of their rating.

A limit also gives way at once if its bus, or one a line away, comes within 0.0025 of the lower of `limits.voltage`, if most of the free converters pass 97% of `limits.share`, or if the others cannot ramp up to the load.
It comes back gradually, and only as far as that cause allows. So an attack that truly strains the grid does draw on a reserve.

A ramp limits only the rise, and like `max_kw` it is a current at nominal voltage. Loads of constant power collapse if every source is held back by its ramp.
