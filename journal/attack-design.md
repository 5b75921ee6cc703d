# Attacks that are meant to win

This describes the attacks on the census, at 199df50. [Searching for attacks](attack-search.md) has those that replaced them.

An attack written by reading the screen's thresholds stops testing anything once those change. And one
that a proof catches at its first message tests only that proof.

## Stealth rehearses

`stealth` could import the screen's constants, or try lies on a private copy of the policy. We chose the
second. It costs about 4 ms at the node's start, follows each change of the screen, and works against
`threshold` and users' policies too.

It took three tries. A rehearsal of 80 rounds was too short for a screen that gathers doubt slowly: it
found 0.0156 of voltage where 0.012 was the limit, and the attack was doubted within 20 rounds. A
rehearsal without truthful rounds in front fell into `threshold`'s warm-up, and the attack was isolated at
once. Then the margin, on eight islands in bad weather under `threshold`:

| part of the rehearsed limit | islands in which a colluder was isolated |
|---|---|
| 0.8 | 8 |
| 0.7 | 2 |
| 0.6 | 0 |

We had assumed that pushing both estimates the same way is worst. But a high share raises the neighbors'
setpoints and a high voltage lowers them. In `walk`, opposing the two took `threshold`'s mean-voltage
error from 0.012 to 0.078.

## What they found

Three colluders among 16 nodes, in Tarnvale's weather, against the first version of the screen. Without
attackers the shares were within 0.007 and the mean voltage within 0.0006.

| attack | what happened | the weakness |
|---|---|---|
| two census entries for one epoch, under two incarnations | shares 0.15 apart | the halves of the island counted different censuses and fought |
| an entry marked as unfit for the line check | mean voltage off by 0.0055 | it was believed without the check |
| the same, switched on and off | shares 0.10 apart | each change of the census became a setpoint step, in different rounds at different nodes |
| entries handed in 22, 44 and 66 rounds late | shares 0.025 apart | each latecomer restarted the wait |
| one forged message, repeated for 14 rounds | left out after 72 rounds, not 50 | doubt was counted by message, not by time |
| the same, repeated until just too old to use | never left out | the first fix took each message after a gap for a fresh start |

None of these lies in the estimates by more than the screen allows, or needs a bug. Most go through the
census, which we had thought of as the defence. The proofs stopped no disguised attack: a sender is free
to choose its inputs and bounds, and one skipped round breaks the chain of its messages. What held
throughout was the range promise, and that nobody honest was isolated.
