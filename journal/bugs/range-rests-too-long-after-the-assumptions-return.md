# `range` was not judged for 60 rounds after the assumptions returned

**Open.** The judge is stricter now, and the controller does not always meet it. A model that audited the judge noted that some grace is forced, but not its length.

An outnumbered node must follow its liars, and in the round of their reinstatement it has seen nothing new. That excuses the time that news takes to reach it, and no more.

The grace is now 20 rounds, as for noticing anything else, plus the delays of the 8 slowest links, and 60 at most. I tried 300 runs in which most of an island
lies or has biased sensors, and then recovers. With a flat grace of 0, 5, 10, 20 and 30 rounds, `range` broke in 125, 68, 40, 9 and none. With the new rule it breaks in 6,
each time by a voltage estimate that is still on its way back. None of 600 fuzzed runs changes.

I did not choose 30, which would only have fitted the judge to the controller. No mend of the controller was tried. The strict xfail is
`test_an_estimate_is_back_in_range_soon_after_a_false_majority_is_reinstated` in `tests/judge/test_whole_verdicts.py`.
