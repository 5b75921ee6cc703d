# Empty or full batteries were laid to the controllers

`gridsieve attack harbour --rounds 700 --trials 200` found a voltage outside its limits "with no cause" in 15 trials. `safe` was truly broken, but in 13 it was false that the controllers could have prevented it.

In one, the shore feed and the generator are driven to 0.5 at night, the batteries run empty, and the voltage halves. In another the shore feed is driven to 1.5, the batteries fill, and it rises to 1.49.
Each free converter is then at a limit of its own, so its bus had the cause `held`. A busbar has no converter, and had none.
`overload` must show in two load flows. One of them leaves the driven converters near their recorded shares, which carry the loads, though they would give no such shares at nominal voltage.

| rule | outcome |
|---|---|
| Put driven converters on their droop lines in both flows. | Not built. It would call an overload what a mean voltage of 1.02 relieves, and excuse `agreement` there too. |
| Every bus is `held` if each free converter is at a limit. | Not built. That is so in any collapse, also in one that the controllers have made. |
| **The same, if the flow with the others on their droop lines shows an overload** | 2 of the 15 are left, and are [the controller's](a-swell-outlasts-its-overload.md). [The collapse that the limits would just allow to end](a-collapse-lasts-at-the-converters-limits.md) still has no cause. |

No promise's verdict changes. With full batteries `agreement` is still `broken` for the mean voltage, in 4 trials. That is true, although no controller could keep it. The expected failure is `test_a_driven_source_charges_all_batteries`.

The test is `test_and_every_bus_if_a_driven_converter_leaves_all_others_at_such_a_limit`.

That test's site was also run with the batteries' setpoints held at 0.5 and at 1.5. From round 200 on, the mean voltage was 1.0396 in both, just as under the law.
