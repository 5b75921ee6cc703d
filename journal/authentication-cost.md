# What authentication costs

## The problem

A controller tags or checks nine datagrams a round, and checks every signature of every census. The first
compiled controller took 26 µs a round on the virtual engine, a third of it in BLAKE2s.

## The MAC

One tag on 240 bytes, warm, on an AMD EPYC virtual machine:

| option | µs |
|---|---|
| `hashlib.blake2s`, keyed (658c19a) | 0.82 |
| `hashlib.blake2b`, a keyed copy | 0.48 |
| the `siphash24` package | 0.86 |
| libsodium's SipHash through PyNaCl | 1.33 |
| SipHash in 80 lines of C, which also joins and splits the datagram | 0.14 |

The cost was in the calls, not the hashing. The C module took the round from 26 to 15 µs. It is tested against
libsodium at every length.

## Signatures

| option | check, µs | sign, µs |
|---|---|---|
| Ed25519, libsodium | 51 | 18 |
| Schnorr, libsecp256k1 | 31 | 67 |
| ECDSA, libsecp256k1 | 47 | not timed |

Schnorr would save a third of the signature time with warm caches. It was not taken, and not tried with cold
ones. The larger saving was to hold a census only when something moves (census-timing.md).

Skipping the check on a reading that f + 1 neighbors deliver alike would save about half, by my estimate. It
was not built. An honest relay could then pass on a forgery, so "relayed a forged reading" would stop being a
proof without assumptions.

## Pacing

Bursts of checks are what makes live rounds late. Two a round instead of five cut missed rounds from 0.47% to
0.15% in islands of 16. With that and wider epochs, 31 of the first 635 fuzzed scenarios failed, against 15 of
1,000 before. A second change in that build shares the blame. The budget went back to four, since a wrong
answer costs more than a late round. Cutting the budget only while a controller is late starved a 64-node
census, and was removed.
