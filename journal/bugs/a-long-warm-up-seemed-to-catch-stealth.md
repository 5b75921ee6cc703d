# A detector with a long warm-up seemed to catch `stealth`

What is called open below ended when [a rehearsal of the run](../rehearsing-stealth.md) replaced these trials, and some of their tests went with them.

**Open** in part. A model that tested users' detectors changed the warm-up of `examples/cusum.py` from 100 rounds to 300. An attack from round 600, which had beaten it, was now isolated at once, and the run held.

`stealth` tried its lies in the imagined rounds 100 to 260, whenever its event was. A detector that was still silent then seemed to accept anything, so it told its grossest lie.

The imagined run now starts in round 0, and tries the lie at the event's start and at its end. Moving the trial's dates alone would not do: a detector may count its calls, or need early rounds to calibrate on.
The test is `test_stealth_knows_a_detectors_limit_after_its_warm_up`.

The trials take time in proportion to the event's round, so only a run's first 6,000 rounds are played. A detector that counts more calls than that before it judges still fools the attack.
My first version made a node's later hijacks do their trials within a round. A model that tested it found that a slow detector then cost a live run its verdict.
So all planned trials are now made at the node's start, as `test_stealth_makes_the_trials_for_all_its_events_before_the_run` shows. After an injection or a live restart the clock is running, and only the first 100 rounds are played. That is enough for a warm-up that goes by the round's number.

## Three more cases, and their common cause

A very long warm-up, a limit that is narrowest in the middle, and a program that screens all still seemed to catch it. In each, the trial was not the real thing. Reading for that cause showed two more: the real message had a gross false reading that no trial had, and the imagined detector was never prepared and heard one neighbor only, so that `trust` got no lie at all.

- One more detector, the scout, hears the whole lie from the first event to the last, up to 160 rounds ahead of the run. Each objection takes a fifth off the lie. It costs at most four imagined rounds in a real one.
- False readings are tried like false estimates, and the imagined detector hears all its neighbors.
- An objection counts only if the truth does not meet it too. A model that tested this had a check for a stuck sensor, which fired in the noiseless imagined grid. The lie shrank to nothing, and a useless detector held. Another model then hid a real limit behind such a check, so I moved the liar's imagined readings by a millionth. That was too little for other checks.

**What failed.** I ran the trials on copies of a screening program, and the example no longer caught a steady `stealth`. That model showed that the 56 copies spoil a program's log, fail on its device, and cost a live restart its verdict. So I took that back.
It also found that I had called `prepare` before `judge`, and had left the other neighbors' fields at 0.
And the added trials made a live restart too slow for a detector of 0.2 ms. Hurried ones now leave the event's end to the scout, and have a shorter lead-in. The scout's objections first counted from the attack's start; now they do from 160 rounds before each.

I wanted the scout to replace the two trials at the ends, and the 6,000 rounds. I did not build that: a detector that never forgets would talk the lie down to nothing, and sizing it anew means a replay within one live round.

The tests are in `test_attacks_and_plug_ins.py`.

[A later entry](stealth-told-lies-that-it-had-not-tried.md) has the program, the noise and the grid's answer.

**Still open.** After an injection or a restart, the scout has counted fewer calls than the real detectors. The expected failure is `test_hurried_trials_know_a_detector_that_counts_its_calls`.
