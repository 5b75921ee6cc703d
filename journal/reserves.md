# Sources that hold back

## The problem

Every source took an equal share. A data hall's rack batteries carried 44% of the normal load, and were empty when the outage came. A village shed homes while one battery still held 40%.

## Where the rule lives

| option | outcome |
|---|---|
| In the controller, as a droop or a share that depends on the charge. | Not built. Neighbors redo the law from a message, so the charge would be one more thing to lie about, and a lie could drain the reserve. |
| In the converter, as a limit that yields while its own bus sags (DC-bus signalling). | Built only as the fallback. By itself it must keep the bus sagging for the whole outage, so the mean is never restored and every setpoint winds up. If it lets go once the voltage is back, it cannot tell when the others have returned, except by trying, which is chatter. |
| **As the site's power management, which narrows the limits by the section's loads.** | Chosen. A ship's load-dependent start and a UPS's mains contact are such things, and PV's curtailment here already works so. |

The controllers see only a converter at a limit, so no message changed and the judge needed no new excuse. Such a converter keeps its asked share at the common one, and so takes over at about the right current. That works with 192 of 240 at a limit.

The plan takes the loads at nominal voltage. The measured currents would be more exact, but a liar can raise them by lowering the voltage.

## How far a ceiling opens

A ceiling of just the shortfall leaves nobody to hold the voltage once the others are gone, and loads of fixed power then collapse it. So the shortfall is divided by 1 − w², where w is its part of the load. That adds 1% at a tenth, a third at a half, and frees the converter when it is alone.

`share_by_charge` leaves the battery with the greatest part free, and limits the others. The parts go by the square of what is left. Plain proportions would only keep the ratio of the charges, errors and all.

## What the fuzzer changed

392 drawn runs of up to 32 controllers had these keys. 26 of them fail without the keys too, as they also have outages, relays and ramps.

| design | runs in which the controllers failed |
|---|---|
| A limit yields only to its own bus, and to a load that the others cannot ramp to. | 37 |
| It also yields once the median free converter passes 97%, and batteries charge at half of their rating at most. | 29 |

The two changes were not measured apart. My wrong guess was that the sag would do as the only signal. Beside a converter that does not follow, the others sat at their limit and shed load until the voltage reached the band's edge, which is where the controllers are weakest.

A limit also yields to a bus one line away. Before, a load beside an idle backup stayed under its limit for good. On 648 paired runs, that took those with any broken promise from 176 to 173, and made none worse in that way. Four of the others now have no cause, as the freed converter might have saved them.
The section's lowest bus was not tried: a far one that no reserve can lift would drain them all.

## The judge

A limit that moves counts as a load that moves, and widens `agreement`. But these limits mostly move where they do not bind. With two batteries in a calm grid, that widened the estimates' tolerance from 0.005 to 0.014. Such a limit now counts only as far as it moves its converter's share.

## Beside a ramp

A genset with a ramp has one step of room in each round, so the plan cannot use that as its capacity. It uses the rating, and a ceiling gives way when the load passes what the others can reach. Three things went wrong there, each found by a hand-made case and not by the fuzzer.

| what happened | mend |
|---|---|
| With dynamics, the dip after each hand-over looked like a new deficit. A backup that should have charged gave half of the load for 1,000 rounds. | The genset rides out its dip first, and a small deficit gets a small margin. |
| Charging took the genset's whole step, and the sensors' noise then collapsed the grid for a round. | Only half of a step counts, and charging starts softly. |
| Without capacitors, any miss is a collapse before a limit can answer. | That plant settles once more in the same round. |

## A restart

The one new state is how far a limit has given way. A new plant takes the recorded limit for that, and drops it in its first round if the plan is as wide. So the row has no new column.

## Measured

All on the virtual engine. The fuzzer's runs were made before a limit yielded to the next bus, and before calm links rested.

**The hall** ([hall.toml](../examples/sites/hall.toml)) has 48 rectifiers and 192 rack batteries. While the rectifiers ran, the batteries gave under 0.001% of the energy. In 22 runs, all or some rectifiers tripped in start-up or at another point of the load's swing. No bus was outside its limits for more than 2 rounds, and no promise broke.

**The village** was tried with measured sun and a standard load curve, charges of 0.9, 0.5 and 0.2, no AC grid, and 1.3 times its load.

| | charges when the first is empty | when the first home is shed |
|---|---|---|
| equal shares | 0.78, 0.30, 0 | 0.385, 0, 0 |
| `share_by_charge` | all under 0.002 | 0, 0, 0 |

**The fuzzer** drew 2,427 new runs of up to 32 controllers with `--reserves`. A third also had `--hardware`, half `--protection` and a quarter `--splits`. 1,748 had a standby source.

| | result |
|---|---|
| Converters cut out; honest ones among them | 407; 0 |
| False alarms | 0 |
| Runs with over 0.1% of their energy unaccounted | 2, at 0.10% and 0.12%. Both had dynamics, a collapse and a liar that moves its converter. |
| A battery's charge against its energy; the lines' losses against their true ohms | within 0.003%; 0.001% |
| Runs in which a standby source began or ceased to give 5 times or more in 100 rounds | 33 |
| The most often that its limit was released in 100 rounds, in those | 4 |
| Runs in which the controllers failed | 220. Of the first 600, 52 failed, and 51 without these keys. |

The other crossings are of a converter that is free, and that a liar swings or that hovers around no current. With their outages and relays, these runs are far harder than the plain draw.

Another 1,978 new runs were made with both of those later changes. 380 converters were cut out, none of them honest, and no run had a false alarm. 184 runs failed, and 23 had 5 crossings or more; their limits were not counted.
Five left over 0.1% unaccounted, and 0.55% at most. All five had dynamics, with a collapse or a liar that moves its converter. The records have only the ends of the rounds, so closing that gap would take each round's mean power.

Before the capacitors had a place in the balance, 7 of 418 runs were over 0.1%, and one at 1.6%.
