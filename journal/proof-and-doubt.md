# Proof isolates, doubt only leaves out

## The problem

No false isolation ever, and yet a forger with the node's keys must be out in 50 rounds.

## The split

`hijacked` comes only from a pure function of authenticated bytes. That gives isolation in the round after
the lie, and it is the whole argument for promise 4. But a forger can choose its input and bounds freely, and
so "prove" any estimate. I looked for a proof against that and found none. A node's local load is not
measured, so any share is physically possible. Forgers therefore get `suspect`, from the time that their
estimates spend far from the observer's.

## Counting that time

| rule | how it was beaten |
|---|---|
| per message, at most 4 rounds each, plus a bonus for a jump | Repeating one message for 14 rounds: 72 rounds. The bonus made honest nodes suspect after a restart. |
| per message, by the gap since the last; a long gap starts afresh | Speaking every 19 rounds: never caught. |
| the same, charging long gaps and the next in advance | Honest nodes suspect 3 rounds after a cut healed. 60 rounds when the observer had just restarted. |
| per round while the message is in use | Kept. |

A forger that lies in one round of N is caught by the shape: out and straight back. Measured against the
observer's own estimate, that fired on honest nodes whenever the *observer* took up a census a round early. It
is now measured in the neighbor's own series.

## Replay

A recorded message sent again whole is self-consistent. It is proved by the break where it starts, or by its
stale quote of the observer. An observer that missed the start and is not quoted has neither. I added the
sample's round to the message, and the attack simply rewrote that too. Any field that I add can be rewritten,
so a replay that rewrites them is a forgery. `replay` therefore sends old estimates, and the whole-message
form is an option with this limit documented. Its worst case seen was 101 rounds.

## Sensors

The self-check began as one test on each sample, which is also the proof that a neighbor applies. A noisy
current sensor at a droop of 0.02 passed it while shaking its neighbors by 0.015, so the node now also tests
the running mean and the jitter. Learning each sensor's gain error would catch far smaller faults. It was
rejected, because a node that starts with a small fault would take the repair for a fault for ever.
