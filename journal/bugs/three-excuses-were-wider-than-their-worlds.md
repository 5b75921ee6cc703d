# Three excuses were wider than the worlds that force them

A model that reviewed 0.4.0 listed them. Each could give a false `held`.

| excuse | what the worlds force | now | test |
|---|---|---|---|
| `mended_readings` lasted 11 rounds a hop, even on perfect links. | A node must wait until it is sure that its piece has heard. Answers can tell it that sooner. | In a virtual run with no unmarked liar in the way: at most 20 rounds, and the way across and back. | `test_but_not_once_it_has_given_itself_away`, and `test_after_that_it_may_follow_them_until_the_news_can_have_crossed_its_piece` |
| Compromised nodes that were long down counted against `healthy_majority`, unless all were down. | That needs another liar who uses their keys. No built-in attack does, and a broken sensor gives no key away. | They count only beside a plug-in's attack. | `test_liars_that_are_long_down_make_no_majority` |
| `agreement` allowed `suspect` and `faulty` across a tapped link. | Nothing under `screened`, to which a tap is a cut. | Only under other policies, as for `stale`. | `test_a_tap_whose_messages_are_dropped_is_no_ground_to_leave_its_sender_out` |

The fuzzer stays inside the assumptions of `range`, so the first two needed runs of their own. Of 300 from `experiments/mended_sensors.py`, 6 use `mended_readings`, and all still keep `range`.
300 more had a hijacked half or majority, of which enough went down. `range` is judged in more rounds of each, and holds in all.

A model that tested this got a false `broken` in 4 of 305 runs. A down liar counted as healthy for the majority, although a healthy node in its place would have had too many compromised neighbors. The world that it looks like must now be inside both assumptions. The test is `test_a_down_liar_among_liars_does_not_bring_a_run_inside`.

## Left as they are

- **The cause `held` for every bus.** `test_no_setpoint_of_theirs_would_have_helped` gives the free converters their most helpful setpoints, and the bus is as far off.
- **A lie that a full socket dropped.** Code that is slow for up to 10 rounds leaves the same rows as a stall, and the lie never reached it. No worlds were run for this.
- **A tap under a plug-in that screens.** No record says whether a policy drops altered messages.
