# Every proof from one datagram

## The problem

Format 1 had eight proofs. Three needed the observer's memory: of the sender's last message, of its own estimates, and of its own
gates. Each then needed excuses for restarts, for reinstatements and for what the observer's own malware had sent, and a forger could
hide behind a made-up incarnation. Malware may also no longer write into the controller. So a hijacked controller, whose neighbors
rightly quote what its malware sent, would have isolated them all, and those records now spread over the island.

## What went

| proof | why it was not needed |
|---|---|
| a misquote of the observer | A liar is free to choose its input, so it never needs to misquote. |
| a break with the sender's last message | The same. It would also isolate a `spoof` at its end, and readings alone must not. The jump of the *setpoint* is kept, as a doubt. |
| two readings for one turn | They void the entry instead, which needs no rule for restarts. |
| quotes of strangers, bounds that omit the reading | A liar gains nothing by them. |

The cost: a recorded message that is sent again whole, under a fresh round and gate, used to be proved by the break where it starts. It
is now only `suspect`, by its setpoint.

## A gate that needs no memory

| option | outcome |
|---|---|
| Remember 64 gates, and have the sender echo the incarnation (199df50) | Three more verdict rules, and 5 of 1,000 evasive forgers named late or never. |
| Make a missed gate a doubt | Safe, but no forger would ever be isolated. Not built. |
| **The sender echoes the gate, which bears its issuer's stamp** | An offer outside the echoed gate is proof by itself. A gate without the stamp is proof too. Restarts and the issuer's own malware need no rule. |

A stamp is a round and 30 bits of a keyed hash. That is enough, since the first wrong guess isolates. It is checked only when an offer
misses the present gate, and renewed only every 8 rounds or when the node's values have moved by half the slack, so most calm rounds
compute no hash. `explain` cannot redo that one check, as it has no private key, and says so.

Withheld estimates used to be zeroed, which meant a second encoding of each message. Now an echo of 0 withholds them: the receiver
still redoes the update, and does not average the result.
