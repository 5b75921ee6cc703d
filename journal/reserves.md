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

## The judge

A limit that moves counts as a load that moves, and widens `agreement`. Like batteries take turns to lead, so their limits leap between their share and 1.5 while nothing happens, which would have excused any disagreement. Such a limit now counts only as far as it moves its converter's share.

## A restart

The one new state is how far a limit has given way. A new plant takes the recorded limit for that, and drops it in its first round if the plan is as wide. So the row has no new column.
