# A detector could trust a forger in every other round

Found by a model that tested the mended deadlines. The forger was `trusted` in 475 of 950 rounds, and `caught` held.

**Cause.** After a first mark, each lie had a round of grace, so the clock needed two trusted rounds in a row.

**Fix.** A lie that follows another has no grace.

**Test.** The row `blinks at a forger` of `tests/judge/test_flaws_beside_nuisances.py`.
