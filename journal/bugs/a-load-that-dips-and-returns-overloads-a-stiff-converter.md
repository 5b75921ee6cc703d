# A load that dips and returns overloads a stiff converter

A tester, a model, found it. [The ramp limit](../the-ramp-limit.md) causes it: with no fault or attack, a share reaches 1.058, against 0.973 without the limit. Of 400 drawn sites with one dip, 6 newly break `safe`, all with droops 8 to 1 apart. None does at 5 to 1 or less.

**Cause.** The limit was lifted by a jump or a swell, and not by a load that returns smoothly.

**Fix.** [One rule](../the-ramp-limit.md#one-rule) now lifts it, whichever way the grid pushes. Of 150 drawn sites with two deep dips, 31 failed or were unsafe. Now 21 are, and 20 with no limit at all.

The test is `test_a_load_that_dips_and_returns_overloads_no_stiff_converter`.

**Open** in part. With 1.5 times that test's load, a converter at a droop of 0.01 reaches 1.11, and is over its rating for some 25 rounds, on 5 of 5 seeds. The judge names the cause `step`. At a droop of 0.02 or 0.04, all 5 hold.
Taking the ramp limit out is no mend, as the 20 show, and nothing else was tried. The expected failure is `test_nor_does_a_heavier_one`.
