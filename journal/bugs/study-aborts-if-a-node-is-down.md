# `study` gave no result for a site with a controller that is down

A model that tested the tools crashed one controller of four for good. Its hijack sent no lie, the judge called that run inconclusive, and the study
ended.

Such a hijack now counts as one that does no harm. Leaving out nodes that crash would have been wrong for one that crashes late. The test is
`test_a_controller_that_is_down_does_no_harm` in `tests/tools/study/test_study_figures.py`.
