# Two mends of the law break `agreement` on some marginal grids

**Open.** A model that tested them ran 2,152 hard grids with mixed droops. `agreement` newly broke on 9, was mended on 6, and broke both before and after on 320. None of 586 ordinary grids newly broke. Release 0.4.0 keeps the two that it traced.

| change | on that grid | kept case, expected to fail |
|---|---|---|
| The common voltages are eased more slowly. | With links 50 ms slow, the reports part after a large load step: 20 of 30 seeds, against 4. | `slow-common-voltages-part-the-reports` |
| A step frees [the ramp limit](../the-ramp-limit.md) for 30 rounds, not 150. | The mean stays 0.012 off: 30 of 30 seeds, against 20. | `the-ramp-limit-leaves-the-mean-off` |

No mend was tried. Both changes stay: the first mended 13 of 150 slow chains, and the second an overload, which is the worse failure.
