# A swing that touched a constant limit counted as a stir

Found by a model that tested a user's plant and a mock rig. Shares swung by 0.69, and `agreement` held.

**Cause.** For 10 rounds after a flag, whatever the converter gave was taken for an unstated limit, even if the flag was for the stated one. So was the share of the round before the flag.

**Fix.** A flag belongs to the round of its sample, and tells nothing if the stated limit explains it. A ceiling is never under the share, and is at it when flagged. It has moved only as far as those bounds fail to meet. So has a floor.

**Test.** The first two cases of `tests/judge/test_own_swings.py`.
