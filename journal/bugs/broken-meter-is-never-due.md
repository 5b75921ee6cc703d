# A meter's broken voltmeter could stay `trusted` for good, with exit status 0

**Open.** The verdict is mended, and the controller is not. A model that tested the controller gave a meter at the end of one line a voltmeter that read 0.1 too high.
No neighbor marked it, and `caught` was `not_exercised`.

Rounds at a converter's limit do not count toward the 50. A meter counts as a converter whose limits are both 0, so its clock never ran, in the judge or the outside checker.

A meter's rounds now count. The test is `test_a_meter_is_at_no_limit_so_its_broken_sensor_is_due` in `tests/judge/test_duties.py`.
So the verdict now shows a miss of the controller, in 2 of 600 fuzzed runs. A meter has no droop line to check itself against, and one far end
cannot outvote it, as that end may be the liar. The strict xfail is `test_a_biased_meter_with_one_line_is_marked_faulty`. No mend was tried.
I made it no exception of the promise, as the far end's other neighbors can vouch for it, so nothing shows that no rule could do it.
