# The only healthy converter had to hold, and was blamed for the mean voltage

A model that tested the verdict cut the link of a pair, broke one voltmeter and doubled the load. `hold` held and `agreement` broke, for the same frozen node.

`must_hold` took a converter for alone only in an island of one node.

It now asks whether the node has a healthy, connected neighbor. Inside the assumptions, a sole healthy node has no other connected neighbor either, so `hold` forbids it to move.
The test is `test_the_only_healthy_converter_must_hold_if_it_is_alone` in `tests/judge/test_whole_verdicts.py`. The outside checker had the same mistake.
