# One failed try to rejoin on an empty disk left host 0's folder unusable

A model that tested the hosts found it. The replacement got no answer, wrote a verdict on 0 rounds, and was then refused its own folder.

A failure before any answer was taken for the failure of a new run, and logged under an empty name. Until the roll call is complete, host 0 cannot know whether there is a run.
So it now logs a failed start only after that, and a folder that holds nothing but the scenario can be used again.

The test is `test_a_replacement_for_host_0_that_got_no_answer_can_try_again`. A roll call that fails now leaves no `summary.json`; its status is still 3.
