# `study`, `compare` and the charts ignored peaks, and `compare` counted a cut list

Found by a model that tested 8f5c3ec1. On an island with dynamics, a rise of 20 V past the limit was given as 14 V and 0 s outside. With over 300 incidents, two equal runs differed by 1.63 s.

**Cause.** Each tool picked the columns of a round's end. `compare` summed the incidents that the verdict lists, which are cut for display.

**Fix.** All ask `Chunk.extremes`, and `compare` counts with the function that `safe` judges by. A thinned round is known to have been safe.

**Test.** tests/tools/test_figures_agree.py, `test_every_tool_gives_the_verdicts_extremes_and_time_outside`.

**Cost.** The study's measuring runs now make tables. Its search still does not, as it needs only the mean harm.
