# A replay of whole messages was only `suspect`

A model that reviewed the controller found it; the first release isolated it. An old message under new dates follows from itself, so redoing it proves nothing.

But its working quotes the receiver. A node now remembers its estimates, and isolates a neighbor that quotes it for one round with what it said in another.
The tests are in `tests/attacks/test_attack_replay.py`. It costs 16 kB in each node. `explain` has only the observer's word for this proof.

I considered three other proofs:

| proof | why not |
|---|---|
| Any misquote of the receiver | A hijacked node's neighbors rightly quote what its malware sent, so the controller underneath would isolate them all. |
| A break with the sender's last message | It is lost with one datagram, and would isolate a `spoof` at its end. |
| A checksum that covers the round | The attacker holds the key. It would pass the test only because the attack did not know of the field. |

The proof is not used across the observer's restart, nor under a plug-in with a `prepare` of its own, which may edit quotes.
So a replay of what is over 2,048 rounds old, or from before the observer's start, is still only doubted. A replayer that drops its quotes is a `forge`.
