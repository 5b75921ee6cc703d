# `settling` charged a load step with a `limit` event that came 700 rounds later

A model that tested the verdict found a step that settled in 21 rounds reported as 715.

A step was watched until the next load step or the next thing that ends the quiet. A `limit` is neither, and nor is a step in a profile.

The watch now ends at any event, and when a load or limit moves by over 0.01 of the smallest rating in one round.
The test is `test_a_load_step_is_watched_only_until_the_grid_is_next_changed` in `tests/judge/test_whole_verdicts.py`.
