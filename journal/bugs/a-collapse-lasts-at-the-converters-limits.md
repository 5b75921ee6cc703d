# A collapse lasts although the converters' limits would just suffice

**Open.** The wide fuzzer found it, as a bus at about half its voltage with no cause. The release is unsafe there too.

Loads of fixed power draw more current as the voltage falls. If every converter is near a limit of its own, the droop of the first round or a short trip is enough to put all at that limit, and the voltage collapses.
Higher setpoints would bring it back. But each node's asked share is then far over its rating, so the filter lets none rise.

I let a converter at its ceiling rise to the setpoint that carries its rating at nominal voltage, once its bus is far outside the limits. That passes the case below.

| 70 small islands, most with limits, and a trip | before | with it |
|---|---|---|
| failed | 8 | 6 |
| unsafe | 37 | 37 |

One lasting collapse ended after 3 rounds. But one safe run became unsafe, another lost its cause, and two were outside for 114 and 121 rounds where they had been for 81 and 68.
Rising only under 0.7 of nominal changed none of that. So it is not kept.

The expected failure is `test_a_collapse_ends_where_the_converters_limits_just_suffice`.
