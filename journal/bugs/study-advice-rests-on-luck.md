# `study` gave opposite advice on two seeds of one site

Its author saw four links that were not worth their price on seed 1 and helped on seed 101. They led two links by 1 point in one search and by 8 in
the other, and anything over 5 was firm advice.

Any single bound flips somewhere, so raising it would not do. A gain or lead of 5 to 15 points is now too close to call, and opposite advice takes two
searches that differ by more than 10. That is the widest spread in those two studies, and no more is known of it: the search is as lucky as before,
and a worse attack may exist. Measuring the luck would double a study's time, and was not tried. `advice` has the new value `close`. The test is
`test_two_searches_of_one_site_give_no_opposite_advice` in `tests/tools/study/test_study_figures.py`.

A model that tested the pages in Chromium also read that 94% "removes the most" above 95%, and "not worth its price" of a purchase without one. Those
words now follow the figures, with two tests in the same file.
