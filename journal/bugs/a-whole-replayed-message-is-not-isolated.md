# A replay of whole messages was only `suspect`

**Open.** It is mended unless the neighbor misses all of its first `age` rounds. A model that reviewed the controller found it; the first release isolated it. An old message under new dates follows from itself, so redoing it proves nothing.

But its working quotes the receiver. A node now isolates a neighbor that misquotes it in a message that it has [heard before](replayer-isolates-its-honest-neighbors.md).
The tests are in `tests/attacks/test_attack_replay.py`. It costs 8 kB for each neighbor. `explain` has only the observer's word for this proof.

I considered three other proofs:

| proof | why not |
|---|---|
| Any misquote of the receiver | A hijacked node's neighbors rightly quote what its malware sent, so the controller underneath would isolate them all. |
| A break with the sender's last message | It is lost with one datagram, and would isolate a `spoof` at its end. |
| A checksum that covers the round | The attacker holds the key. It would pass the test only because the attack did not know of the field. |

The proof is not used across the observer's restart, nor under a plug-in with a `prepare` of its own, which may edit quotes.
So a replay of what is over 1,024 rounds old, or that the observer never heard, is still only doubted. After its first `age` rounds a replayer plays only such messages; the xfail is `test_a_replay_is_isolated_by_a_neighbor_that_did_not_see_it_begin[1]`.
The first form of the proof caught those too, but could not tell the replayer from its honest neighbor. A replayer that drops its quotes is a `forge`.
