# A healthy node calls itself `faulty` if one far end begins to lie just as another is mended

**Open.** Directed runs found it, as [the earlier entry](../self-doubt.md) tells. The mended node has no turn in which to sign a true reading, so two newest readings contradict the healthy one.
It happened in 9 of 150 fresh runs. None broke a promise, as the case is `just_mended`.

No mend was tried. Waiting for each far end to repeat itself would make a broken meter miss its 50 rounds.
The xfail is `test_a_repair_and_a_new_liar_do_not_outvote_a_healthy_node`.
