# A coarse line register hid a load's step on a rig

The suite showed it, just after a rig's tolerance for shares had been narrowed to the converters' own ammeters. A load that moved between two buses broke `agreement` for one round.

The judge still looked for moving loads as if each ammeter had the step of the rig's coarsest register. So a move could be too small to count as a stir, and yet pass the new tolerance. Both now go by the ammeters' own steps.

The test is `test_a_converter_at_its_limit_need_not_read_exactly_that`.
