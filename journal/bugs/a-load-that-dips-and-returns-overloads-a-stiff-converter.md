# A load that dips and returns overloads a stiff converter

**Open.** A tester, a model, found it. [The ramp limit](../the-ramp-limit.md) causes it: with no fault or attack, a share reaches 1.058, against 0.973 without the limit. Of 400 drawn sites with one dip, 6 newly break `safe`, all with droops 8 to 1 apart. None does at 5 to 1 or less.

**Cause, by reading.** The limit is lifted by a jump or a swell, and not by a load that returns smoothly.

No mend was tried. The limit stays, since it mends 135 of 163 failures under a lying majority. It has now needed three clauses, which suggests that it lacks one rule for what a node has sensed itself.

The expected failure is `test_a_load_that_dips_and_returns_overloads_no_stiff_converter`.
