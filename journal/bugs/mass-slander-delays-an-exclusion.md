# Mass slander delays leaving out a true liar

A model that reviewed the controller found it: 30 liars fill the links with records that look true.

**Open.** There was no new attempt. It breaks `caught` on 6 of 8 seeds, by up to 9 rounds.

The expected failure is `test_plain_slander_by_30_liars_at_once_holds_up_no_true_isolation`.
