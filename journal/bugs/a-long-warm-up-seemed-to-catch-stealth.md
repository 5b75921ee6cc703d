# A detector with a long warm-up seemed to catch `stealth`

**Open** in part. A model that tested users' detectors changed the warm-up of `examples/cusum.py` from 100 rounds to 300. An attack from round 600, which had beaten it, was now isolated at once, and the run held.

`stealth` tried its lies in the imagined rounds 100 to 260, whenever its event was. A detector that was still silent then seemed to accept anything, so it told its grossest lie.

The imagined run now starts in round 0, and tries the lie at the event's start and at its end. Moving the trial's dates alone would not do: a detector may count its calls, or need early rounds to calibrate on.
The test is `test_stealth_knows_a_detectors_limit_after_its_warm_up`.

The trials take time in proportion to the event's round, so only a run's first 6,000 rounds are played. A detector that counts more calls than that before it judges still fools the attack.
My first version made a node's later hijacks do their trials within a round. A model that tested it found that a slow detector then cost a live run its verdict.
So all planned trials are now made at the node's start, as `test_stealth_makes_the_trials_for_all_its_events_before_the_run` shows. After an injection or a live restart the clock is running, and only the first 100 rounds are played. That is enough for a warm-up that goes by the round's number.
A program that screens cannot be copied, so `stealth` tries its lies on the island's policy instead. I did not start further copies of it, since a program may write files or own a device.
The xfails are `test_stealth_knows_a_detector_that_counts_out_a_very_long_warm_up` and `test_stealth_stays_within_what_the_program_accepts`.
