# Readings that ran out one after another let liars draw a voltage estimate out of `range`

A kept attack showed it, when a change of the law shifted its timing: 31 liars of 64, on links 5 rounds late at 19% loss. After a load step, healthy readings took up to 90 rounds.

A widening toward nominal had to outlast a flood. Some node was missing for that long, though none for over 40 rounds. Now each node must itself be overdue for a flood before the estimate's bounds count it as gone.
After a cut the two waits run side by side. That rule [parted voltage estimates](overdue-readings-part-the-voltage-estimates.md) where readings were very late, and [another](../range-wins.md#missing-readings) has taken its place.

I first blamed my more frequent readings, wrongly. Signing more often while floods are slow made it worse: 3 of 16 seeds failed, against 1. Narrowing the eased interval too parted the estimates on 18 of 24. Now none of 16 fails.

The test is `test_a_bare_majority_on_slow_and_lossy_links_keeps_the_voltage_in_range`.
