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

## A table for each public key

Checks still took 22% to 37% of a live run's user time. The signatures are stored evidence, so they had to stay
Ed25519. But an island's keys never change, and a table of a key's multiples removes nearly all of a check's 253
doublings. I found no compiled library for Python that keeps such a table. `python-ecdsa` does, in pure Python, and
was not timed. `control/curve.c` does the arithmetic (2d39b62). Signing and SHA-512 stay with the libraries.

All figures are µs on a shared Zen 5 virtual machine. *Warm* options took turns in one loop. *Live* options were
dealt to the controllers of one run, 256 in uneven islands on two cores, with a timer around each call.

| a check | warm: best, median | live, median: first of a round, later ones | live, mean |
|---|---|---|---|
| libsodium, through PyNaCl | 54, 80 | 110, 81 | 89 |
| OpenSSL, through `cryptography` 51 | 87, 136 | | |
| with tables | **15, 25** | **43, 26** | **34** |

I had hoped for 10. A check still has about 800 multiplications, a third of them in the inversion that gives the
sign of R. Leaving the sign out would accept signatures that libsodium refuses. An inversion by a binary GCD was
not built: it is some 80 lines more, for at most a quarter of the time.

### The table's shape

The tables are combs, after Lim and Lee, and `TEETH` and `COMBS` in `curve.c` set their shape. For 64 additions and
no doubling, plain windows would need 512 KiB. This run had more Python around the check, so its figures are higher.

| teeth × combs | additions, doublings | KiB a key | to make one | warm, median | live, mean |
|---|---|---|---|---|---|
| 6 × 1 | 86, 42 | 8 | 100 | 32 | 49 |
| 6 × 4 | 88, 10 | 32 | 205 | 26 | 44 |
| 8 × 1 | 64, 31 | 32 | 180 | 25 | 44 |
| **8 × 2** | 64, 15 | 64 | 300 | 22 | **42** |
| 8 × 2, without prefetching | | | | 26 | 57 |
| 8 × 4 | 64, 7 | 128 | 530 | 22 | 44 |
| 11 × 2 | 48, 11 | 512 | 1,870 | **20** | 50 |
| libsodium | | | | 83 | 104 |

The widest table is the fastest warm and the slowest live. Fetching all 64 entries before the first addition matters
more than the shape.

In that run the first check of a round cost 36 more than the others, whatever the shape. Timers inside the call put
9 of it in the slices and long integers around the scalars, which then moved to C (06bfffc), and 8 in `hashlib`.
A SHA-512 of our own would save less than those 8 in a round, and was not written.

### Who makes the tables

In an island of 64, tables of its own would cost each controller 4 MiB, and 13 ms or more after every restart. So the
launcher makes them, while the nursery is still starting, in memory that the controllers map read-only. All islands
rehearse with the same throwaway keys, which halves the tables. Everything else makes a table when it first meets a key.
In an uneven fleet of 400, the PSS for each controller went from 5.1 to 5.3 MiB.

The virtual engine checks each signature once for a whole island, and a table costs as much as four of libsodium's
checks. Thirty fuzz seeds took 0.52 s each before and 0.53 s after, which is within the noise.

### The same verdicts

A hijacked node could sign with a point of small order, or with a second spelling of a number. If honest nodes
judged that differently, one would isolate the other for relaying it. So the controller and `explain` have one check,
with libsodium's rules. The judge stays with libsodium, because it shares no code with what it judges.

`tests/control/test_control_signatures.py` compares the two on such cases. It was also run under AddressSanitizer and
UBSan, and once with two million random signatures, half of them corrupted. Built for aarch64 and run under QEMU, the
C code gave libsodium's verdict on 29,000 of these cases, the odd ones included.

### Signing

PyNaCl's wrapper adds about 15 to a cold signature of 65. Going round it needs its private module, and a controller
signs once for every 36 checks in an uneven fleet, so the wrapper stayed.

## Pacing

Bursts of checks are what makes live rounds late. Two a round instead of five cut missed rounds from 0.47% to
0.15% in islands of 16. With that and wider epochs, 31 of the first 635 fuzzed scenarios failed, against 15 of
1,000 before. A second change in that build shares the blame. The budget went back to four, since a wrong
answer costs more than a late round. Cutting the budget only while a controller is late starved a 64-node
census, and was removed.
