# Without noise, a spoofer that quoted nobody was isolated as a replayer

Two models found it, one that tested the core and one that tested the fixes, before any release. False readings alone must make no node `hijacked`. No honest node could be hit, as only malware breaks with its last message.

[The last mend](a-short-spoof-was-taken-for-a-replay.md) took it that a node at rest quotes its neighbors. One that hears or trusts nobody does not, and with exact or stepped sensors it repeats itself to the bit.
So the start or end of its spoof passed for a replay.

Such a repeat is now proof only if the sender's last message quoted somebody, or had the very same words. Allowing for rest, as the older proofs do, was not enough: a spoof in every second round goes in a cycle.

| 200 spoofs and 200 replays without noise, most with a fault at the liar | spoofers isolated | replays that broke `caught` |
|---|---|---|
| before | 8 | 10 |
| proof if the last message steered and this one does not | 0 | 23 |
| proof if the last message quoted somebody | 0 | 13 |

**Open in part.** That is the cost: with such sensors, a node that quotes nobody can replay its own messages unproved. A false proof is worse than a missing one.

A model that tested this mend found a false proof that is left, in 4 of 440 cases made for it, where 38 of 143 had been. A spoof starts or ends in the very round in which its node stops quoting, and repeats an earlier hold.
A replay of that hold gives the same signs. It was found too late for another try.

The tests are `test_nor_is_a_spoof_that_comes_and_goes_while_its_node_hears_nobody` and the three after it. The last two have the expected failures.
