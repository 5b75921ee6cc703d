# `study` measured harm against the wrong limits

A model that tested the tools set `limits.share = 0.7`, and read "34 A over their rating" of converters that never reached it. Reading the source, it
also saw that half of the voltage band stood for the way to either limit.

Amperes are now counted over the rating, and a voltage against the limit on the side to which it moved. The tests are
`test_amperes_are_counted_over_the_rating_whatever_the_limit` and `test_harm_is_a_part_of_the_way_to_the_limit_on_its_side` in
`tests/tools/study/test_study_figures.py`.
