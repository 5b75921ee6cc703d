# A mark that was kept escaped `stale`

A model that tested 0.4.0 from outside found this. A detector held a slow neighbor `suspect` for a whole run, and `stale` held.

**Cause.** A mark was looked at only in the round in which it was given. In start-up or a stir it had an excuse, and kept it.

**Fix.** A mark that stands fails once the two nodes have been in reach for 200 rounds with no attack, broken sensor or stir. Rounds out of reach do not count, since a paused observer cannot take a mark back.

**Test.** The row `blames a delay` of `tests/judge/test_flaws_beside_nuisances.py`.
