# A healthy node calls itself `faulty` if one far end begins to lie just as another is mended

**Open** in part. Directed runs found it, as [the earlier entry](../self-doubt.md) tells. The mended node has no turn in which to sign a true reading, so two newest readings contradict the healthy one.
It breaks no promise, as the case is `just_mended`.

Far ends now outvote a node only if they may all have been at odds with it at one time. A message or reading in which one of them agreed later than another's last false reading rules that out.
It must agree by a voltmeter's tolerance: a tester showed that without that margin, noise that hid a bias now and then kept a meter from being outvoted.
In 500 directed runs, that took it from 32 to 3. The test is `test_a_repair_and_a_new_liar_do_not_outvote_a_healthy_node`.

It fails where no such word has come yet. The node then holds just what two faults of its own would give. A far end at rest repeats itself only after 80 rounds, where `caught` allows 50.
A second model tried that wait all the same. It passed the case below, and none of 50 runs with two faults that cancel was marked late. There was no time for the campaign that would show it safe, so it is not in.
The xfail is `test_a_repair_and_a_new_liar_do_not_outvote_a_node_that_hears_of_the_repair_late`.
