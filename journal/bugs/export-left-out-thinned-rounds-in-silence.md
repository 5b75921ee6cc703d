# `export` left out thinned rounds in silence

A model that reviewed 0.4.0 saw a data set that lacked 60% of its run, with no word of it. The rows are gone by the user's own budget, so the command now counts them, from `run.json`.
The test is `test_export_says_how_many_rounds_were_thinned`.

Two small leads of the same review are mended beside it, each with a test in that file: a sweep past the seed 2⁶³ − 1 ended in a traceback, and a tiny energy was printed as "-0.0000 kWh".
