# Brief cuts hid a mark that was never taken back

A model that tested 0.4.0 from outside found this. One cut round in 190 gave `caught: held` to a detector that held a mended node `faulty` for good.

**Cause.** The duty to trust was made only where 201 connected rounds came in a row.

**Fix.** It starts in the first connected round, and its clock pauses in gaps.

**Test.** The row `latches` of `tests/judge/test_flaws_beside_nuisances.py`.

The old docstring said that trust needs an unbroken run of messages, so I expected the stock controller to fail. It did not, in the table or in 714 fuzzed runs.
