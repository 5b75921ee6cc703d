# `screen` misjudged slow, mixed and coarse clocks

Found by a model that tested 8f5c3ec1. It cleared a converter that was polled more slowly than the others, dated a fault minutes late on a site with dynamics, and dropped all but one of the rows that shared a second.

**Cause.** The island had one step, so each slow sample came after a gap, where any miss may be a transient. The dynamic screen smooths by samples, however far apart. Values were stored by distinct time.

**Fix.** Each node's own test runs at its own step. If its loops settle within that, the test without dynamics dates what the dynamic one finds. Rows of one time that give a signal twice are spread over the clock's tick.

**Test.** tests/tools/screen/test_loggers.py.

**What failed.** The first version accused healthy converters whenever a row fell just after a load step, as a model that tested it showed. Asking for two false samples in a row still accused 11 of 24 sites whose loads step at every sample. So the dynamic test alone now decides whether there is a finding. `test_a_slow_logs_row_may_fall_into_a_transient`.

A later model found that my mend dated a fault too widely. With dynamics, a row counted if the smoothed test failed within 200 rows either way, so one true fault made findings of all transients near it.
A row now counts only if that test fails within its own delay afterwards. Asking both tests to fail in the same row lost a fault of three rows. The test is `test_a_fault_makes_no_findings_of_the_transients_around_it`.

Another found that one missed poll, in a log stamped in whole seconds, paired rows of different instants. Rows within a tick now meet only those of a node with as many: `test_a_missed_poll_pairs_no_rows_of_different_instants`.

Two nodes that each missed another poll had equal counts, and were still paired. A tick with fewer rows than those beside it is now paired with no other node's.

Pairing only equal counts then lost every test of a node that is polled at half the rate, so only the rule on short ticks is left.
