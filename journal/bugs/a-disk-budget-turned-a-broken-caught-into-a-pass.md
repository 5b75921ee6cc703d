# `--disk-budget` turned a broken `caught` into status 0

A model that tested 0.4.0 ran a policy that never isolates against a liar with `every = 700`. With a budget the virtual run passed, and so did `verify` of the live one.

Rounds were kept only near a finding that had been made. Those of a deadline that was still running were thinned, and in thinned rounds no link counts as connected, so its clock stopped.

Now a clock that advances counts like a finding, so its rounds are kept. That holds for liars, forgers, renewed trust and broken sensors.
For folders that are thinned already, a liar's clock also runs on through thinned rounds if the link was connected just before. A forger's cannot, as it counts the forgeries, which are gone.
The cost is disk: a run keeps every round in which a liar or a broken sensor is due and not yet marked.

The tests are `test_no_round_is_thinned_in_which_a_deadline_runs` and `test_a_deadline_runs_through_rounds_that_an_older_release_has_thinned`.
