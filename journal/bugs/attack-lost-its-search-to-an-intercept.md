# `attack` lost its search when it kept a man in the middle

A model that tested the command against baselines found it, in 2 of 24 searches. The search ended in a traceback, and wrote nothing.

To write an attack's scenario, it looked for the island of the event's first node. An `intercept` names only links. It now takes the first name of either kind.

The test is `test_a_man_in_the_middle_that_was_found_can_be_put_on_its_scenario`.
