# The site study called a ring useless, because its search missed the attack that the ring prevents

The study's own test found it, after the law's gains changed. A battery that cuts its island's links can pass nothing on and sign a false share, which uses 60% of the room.
The search had found that by luck, and now settled on attacks of 34% that a ring does not prevent. The last change of the law had shown the same, and the test was then given more trials.

That attack is now among those that every node is tried with first. The test is unchanged: `test_the_ranking_and_the_first_purchase_hold_on_fresh_seeds`.
