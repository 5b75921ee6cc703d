# A start that was killed left damage that no tape had

**Seen.** Seed 26 of tests/together failed in CI, as it had once in about 150 runs. A node crashed ten times in bursts, with `disk = "damaged"`, and its replay found a setpoint that the live node had lost.

**Cause.** The tape had only the last of the ten starts. A start damaged its store with two system calls, and only then wrote its `Boot`. The next kill came a round later, and could fall in between. I first guessed that the damage was done twice, but no start hands its disks on.

| option | outcome |
|---|---|
| Put the damaged image on the tape | Not built. A replay of changed code would get the old code's store. |
| Keep the old image and the ring's count beside the store, and undo an untaped damage | Not built. It is exact, but a stale file could roll a store back in a later epoch. |
| **Write a draft, then the `Boot`, then rename** | Chosen. Only a kill between the last two, which are consecutive calls, still parts the tape from the disk. |

**That last window is closed too.** The draft is named after the length of the node's tape. If the next start finds one, and the tape has grown since, the `Boot` got there, so it does the rename. Otherwise it deletes the draft, and so does the first start of an epoch. The test is `test_damage_that_is_on_the_tape_is_done_though_its_start_is_killed`.
