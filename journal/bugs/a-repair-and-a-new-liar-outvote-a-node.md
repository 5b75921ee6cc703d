# A healthy node calls itself `faulty` if one far end begins to lie just as another is mended

Directed runs found it, as [the earlier entry](../self-doubt.md) tells. The mended node has no turn in which to sign a true reading, so two newest readings contradict the healthy one.
It breaks no promise, as the case is `just_mended`.

Far ends now outvote a node only if they may all have been at odds with it at one time. A message or reading in which one of them agreed later than another's last false reading rules that out.
It must agree by a voltmeter's tolerance: a tester showed that without that margin, noise that hid a bias now and then kept a meter from being outvoted.
In 500 directed runs, that took it from 32 to 3. The test is `test_a_repair_and_a_new_liar_do_not_outvote_a_healthy_node`.

It fails where no such word has come yet. The node then holds just what two faults of its own would give. A far end at rest repeats itself only after 80 rounds, where `caught` allows 50.
A second model tried that wait all the same. It passed the case below, and none of 50 runs with two faults that cancel was marked late.

That wait is now in. Each far end must have been at odds with the node both before and since one date. It costs little, because a far end does not wait for its heartbeat: it signs afresh when it hears of another's quarrel with the node, and a neighbor's messages count too.

| 400 directed runs of each, on 5 to 48 nodes at up to 20% loss | 9cd4876 | now |
|---|---|---|
| a repair and a new liar: the healthy node is `faulty` | 35 | 0 |
| two faults that cancel, or a broken meter: `caught` is broken | 9 | 9, the same runs |

The test is `test_a_repair_and_a_new_liar_do_not_outvote_a_node_that_hears_of_the_repair_late`.

A node beyond the far end counted as a witness without that repeat. Directed runs showed that its false drop, signed just after the far end's repair, outvoted a healthy node too.
A witness now counts only once the far end has been at odds again since the witness first spoke. The far end signs afresh for that.
My first form counted from the witness's newest word, so a witness that kept signing kept the vote open.

| fresh directed runs | failed before | mended | newly broken |
|---|---|---|---|
| 60 with a repair and a new fault beyond it: the healthy node doubts itself | 28 | 28 | 0 |
| 600 with two faults that cancel at the end of a row: `caught` is broken | 2 | 0 | 3 |

In those three the far end is no neighbor, so only its signed readings count. In a like run that I traced, it had used up its turns. A late mark is the lesser harm.
The test is `test_nor_do_a_repair_and_a_new_fault_beyond_that_far_end`.

**Open:** two far ends that are no neighbors, and are broken in turn, each only in the rounds in which it signs. All that the node hears of them is then false, as if both lied at once.
Asking for more repeats would not help, since they can go on so. The expected failure is `test_nor_do_two_far_ends_that_are_broken_in_turn_and_only_as_they_sign`.
