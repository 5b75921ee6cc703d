# A node that had restarted was slow to isolate a replayer

**Open** in part. It was seen once in a live run, where it took 121 rounds on an empty, slow disk. The disk was not the cause.
The [proof](a-whole-replayed-message-is-not-isolated.md) knows a quote by the receiver's own old words, and a restart takes those. So the node waited until the replay reached its present life, which takes the replay's `age`.

For 1,024 rounds after a restart, any false quote now counts, if the message also does not fit the gate that it issues. No honest node and no `spoof` sends such a message.
A node also used to check nothing while it joined. It now notes those rounds too, in which it said nothing that could be quoted.

| directed runs: a neighbor comes back on an empty disk during a replay | `caught` is broken |
|---|---|
| 9cd4876 | 172 of 200 |
| with any false quote | 23 of 48 |
| and while it joins | 11 of 48, and 60 of 400 |

The five of the rest that I read were 2 to 9 rounds late. A gate is renewed only every 8 rounds, and that message can be lost. And what the liar said while the node was down does not quote it.

A second model made a new gate that does not fit its message a proof by itself. That mended 5 of the 6 failures in 24 directed runs.
It is not in. Such a gate shows an edited message and not a replay, so it would also isolate the disguised attacks and users' own, which are meant to leave no proof. And it works only while the attacker neglects that field.

The test is `test_a_node_that_has_restarted_isolates_a_replay_of_what_it_has_forgotten`, and the xfail is the one after it.
