# A coarse line register let unequal shares pass

A tester, a model, gave one line sensor of a rig a register with steps of 2 A. A policy held one share 0.035 above the others, which the converters' fine ammeters showed. `agreement` was `held`.

**Cause.** Loading a scenario raised every node's `resolution_a` to the coarsest of all current and line registers. The judge took that for each ammeter's step, and widened the shares' tolerance by it.

**Fix.** The scenario keeps each converter's own step, which the tolerance uses. The sheet that a controller is told still covers every register, as it has one step for its lines too.

**Test.** `test_only_a_converters_own_register_widens_the_shares_tolerance`.

**What would not do.** Reading the registers in the judge alone loses a stated resolution that lies between two of them, and could then give a false `broken`. For the same reason a folder of 0.4.0, whose scenario has the raised figure, keeps the wider tolerance.

The first try left the rehearsal of `check` with coarse ammeters under the finer tolerance, so that it called a sound rig troubled.
