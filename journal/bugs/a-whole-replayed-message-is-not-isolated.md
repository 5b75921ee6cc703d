# A replay of whole messages was only `suspect`

**Open** in part. A model that reviewed the controller found it; the first release isolated it. An old message under new dates follows from itself, so redoing it proves nothing.

But its working quotes the receiver. A node isolates a neighbor that gives its old words a new date, once it has [a sign](replayer-isolates-its-honest-neighbors.md) that its own host is not the replayer.
The tests are in `tests/attacks/test_attack_replay.py`. It costs 8 kB for each neighbor. `explain` has only the observer's word for this proof.

While the only sign was a message heard twice, a neighbor that missed the first `age` rounds never isolated the replayer. Of 600 replays, many of them made to be hard, 171 broke `caught` then, and 10 do now, 8 of them with sensors that have no noise.

I considered three other proofs:

| proof | why not |
|---|---|
| Any misquote of the receiver | A hijacked node's neighbors rightly quote what its malware sent, so the controller underneath would isolate them all. |
| A break with the sender's last message | It is lost with one datagram, and would isolate a `spoof` at its end. |
| A checksum that covers the round | The attacker holds the key. It would pass the test only because the attack did not know of the field. |

In 500 directed replays beside a node with no other neighbor, 89 broke `caught` at a05139e. Now 19 do, all among those 89, and 17 of them have sensors with steps or no noise.

A node with no other neighbor that missed the start has only the sender's gate to go by. I tried that, and it fails where the estimates move by less than the gate's step of 1/4096.
The xfail is `test_a_node_with_no_other_neighbor_isolates_a_replay_that_began_unheard_at_rest`.

After the observer's restart it is [weaker](a-restarted-node-was-slow-to-isolate-a-replayer.md). Nor is the proof used for words over 1,024 rounds old, or for a message whose quotes [a plug-in has edited](prepare-turned-off-the-replay-proof.md).
A replayer that drops its quotes is a `forge`.
