# `check` said "The loop is stable" of an island that swung for good

Found by a model that tested the tools. At a droop of 0.2 the mean voltage swung by 0.05 with no event.

**Cause.** It took the eigenvalues of a linear copy of the law, without the term for a deep sag, the clips or the converters'
limits, and at the starting loads only.

**Fix.** The copy is gone. `check` runs the real controllers on the real plant, in memory, at fixed loads: those of round 0 and of
the hardest stages. `radius` is now the measured decay per round.

**Test.** `test_the_loop_is_called_stable_only_if_the_run_comes_to_rest` in `tests/tools/check/test_check_agrees.py`.

**Rejected.** Adding the sag's gain as one more corner would have mended this case, but a copy goes stale with each change of the
law. **Cost.** On 2 cores, `check tarnvale` takes 9.6 s, where it took 1.5.

**What failed.** The trials at fixed loads were not enough. Of 339 event-free scenarios from the wide fuzzer that they passed, 22 broke
`agreement` in the run, mostly with estimates a little apart over a grid at rest. Testing the estimates too would have been a copy of the
judge. So `check` also runs the island without attacks and faults, as far as a budget allows, and reports the judge's own verdict.
On 1,000 fresh scenarios without events it then passed 790, and none of those failed. That is so by construction, as each fitted the
budget. Of the 210 that it did not pass, 172 failed; the others were slow to settle, swung within the promises, or left an assumption.
