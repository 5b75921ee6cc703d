# Signing quotes

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

A message quotes the neighbors' estimates that went into it. The receiver can check only the quote of
itself, so a forger may invent the others. With a signature on each estimate, carried along in each quote,
an invented quote would be proof. So would two signed values for one round.

## What it costs

`python -m experiments.signed_quotes`, at 90d324e, runs the scheme with Ed25519 beside the controllers, on
the datagrams that they exchange. Each node checks a signature once, however often it sees it. Bytes are
per datagram. Times and checks are per controller-round, on a busy AMD EPYC virtual machine; *µs a round*
is the whole virtual engine without the scheme.

| degree | bytes | added | µs a round | checks | µs to sign | µs to check |
|---|---|---|---|---|---|---|
| 3 | 249 | 255 | 18 | 7.0 | 41 | 494 |
| [3, 6] | 270 | 332 | 17 | 10.4 | 40 | 672 |
| 6 | 302 | 445 | 29 | 14.4 | 53 | 1,016 |

At Tarnvale's degrees that is 710 µs in each 10 ms round, or 45 cores for 640 controllers. Datagrams more
than double. Past 14 links a message would no longer fit into 1,400 bytes.

## What it catches

Three colluders on each of six islands, for 250 rounds. *Isolated* and *left out* are by some neighbor
under the shipped screen. *Convicted* means that some node would have held a proof under the scheme, and
*slandered* that the proof was against an honest node.

| attack | liars | isolated | left out | convicted | slandered |
|---|---|---|---|---|---|
| forge | 18 | 0 | 18 | 18 | 0 |
| probe | 18 | 0 | 18 | 18 | 0 |
| stealth | 18 | 0 | 0 | 18 | 0 |
| stealth, adapted | 18 | 0 | 0 | 0 | 0 |

It convicts every forger as they are written. The adapted one differs by a few lines: it tells all its
honest neighbors the same, and quotes nobody but the receiver, as if the other messages had been lost. It
lies through its own input and bounds, which no signature covers. It does nearly the same harm, in 12 runs
of 4,300 rounds each:

| attack | mean voltage moved: worst | mean | spread added: worst | left out at some time |
|---|---|---|---|---|
| stealth | 0.0014 | 0.0009 | 0.0024 | 7 of 36 |
| stealth, adapted | 0.0011 | 0.0009 | 0.0024 | 28 of 36 |

## The choice

No signatures on quotes. They cost 40 times the rest of a round, and an attacker who knows of them is
never convicted. What they would buy is that such an attacker, unable to fit its lie to each receiver, is
left out more often. Only census readings and notices, which travel further than one link, are signed.
