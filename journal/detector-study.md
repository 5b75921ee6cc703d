# What a sweep keeps of each run, for ROC curves

**Problem.** A run's folder is deleted once it is judged, and a worker on another machine returns only a row. But a curve needs all
runs' scores at common thresholds, which nobody knows until the last run is in.

| option | against it |
|---|---|
| Keep every score | A row for each link and round: millions for one run of a fleet. |
| Count them in fixed bins | A plug-in's scores have any scale and offset. |
| Keep about 150 ranks of each class, with exact counts | Rates between two kept scores are low by up to 0.01. |

Only the third was built. The ranks are even, and also geometric in the upper tail, where a detector is run. For each liar it keeps
the highest score by time since the first lie, at times about 5% apart, which gives the delay at any threshold. A test compares both
with the scores table of the same runs.

**Intervals resample runs, not rounds.** A sensor's error is drawn once for a run, so its rounds are far from independent. A
bootstrap gives 0 of 20 no width at all, so counts of nodes and liars get at least Wilson's interval. This replaced SciPy.

**A policy's verdicts are a point on the same axes,** by the same samples. So `screened`, which has no score, can be compared.

**A class from a notebook** is pickled into a plug-in file. A file already reached live controllers, workers and Dask, so nothing
downstream changed. The file is temporary, so such a run can be judged later, but not repeated.

**Holding by being excused.** With two colluders on the harbour grid, `f = 1` and `f = 2` both held in every run. The first had left
the assumptions in round 300 of 1,500. The table now prints 0/3 with 3 excused, and 20% judged, beside 3/3 and 100%.

**A wrong guess.** Once harm covered the victim's own bus, hijacking the farthest converter was to rank as the worst. Under the new
law that bus sits at 0.972 to 0.973 whoever is hijacked. The test compares the figure with the plant's table instead.
