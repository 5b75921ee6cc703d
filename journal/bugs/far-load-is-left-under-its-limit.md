# A far load got less help than the last release gave it

A model that tested the mend for [a broken line sensor](line-sensor-to-a-plain-bus-works-the-filter.md) found it. A far end worked the filter only while the mean was within 0.008 of nominal.

It now does until the mean is two margins from a limit. On ten far loads the release and today's law now end alike, and nine biased line sensors leave the grid safe, where two broke the release.
The test is `test_a_far_load_is_helped_although_the_mean_must_rise_by_over_its_tolerance`.

The price is a conflict. A load on the near bus and a biased line sensor give every node the same samples as a far load. If the others cannot make up for it, `safe` needs the mean over 0.01 off in the one world, and `agreement` forbids that in the other.
`test_a_broken_line_sensor_shows_just_what_a_far_load_does` runs both. Plain use and `safe` come first, so `test_a_broken_line_sensor_moves_no_mean_that_the_others_cannot_restore` is an expected failure.
