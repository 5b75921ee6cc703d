# Voltmeters with steps of nearly 2% part the voltage estimates

A model that tested the judge found it: steps of 7 V at 380 V, with no fault. No reading is near nominal, so the mean hunts about the edge between two steps, and each node's readings flip in other rounds.

**Open.** The estimates part by up to 0.008. I made no attempt aimed at it, and the new running mean did not help. A dead band of half a step in the voltage loop is untried.

The expected failure is the kept case of this name.
