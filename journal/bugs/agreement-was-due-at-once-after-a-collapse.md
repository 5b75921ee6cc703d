# Agreement was due at once after a collapse

A model that tested made-up sites found two cases. After a night with empty batteries, `agreement` broke in the very round of sunrise. And it broke for a node that said `dark` while its bus was dark, as a genset was still ramping up.

Limits and loads do not end the quiet. They only widen the tolerances by the size of their move, which can be 0.1 while the voltage is off by 1.

A section now has 200 rounds to settle after a collapse that its loads forced. A controller cannot tell such an outage from a `trip`, after which it has that time, and no setpoint shortens the sag. A collapse that a policy began gets no such time, and `safe` is as strict as before. I did not end the quiet at each sag under the limit, since a site that sheds load would then hardly be judged.

My first form gave that time to the whole island. A model that tested it showed that a lasting collapse in one section then hid a faulty policy in another.

The two worlds are in tests/judge/test_collapse_worlds.py. The other tests are `test_a_collapse_gives_no_time_to_another_section`, `test_agreement_has_time_to_settle_after_a_forced_collapse` and `test_and_one_that_a_policy_began_has_none`.
