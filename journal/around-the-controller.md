# What a live round pays for around the controller

This continues [a cheaper round](calm-round.md). A round at rest cost 2.5 floors, and the target is 1.7.
These changes leave the controller, the protocol and the commits alone. They take off about an eighth, so **they do not reach the target.**
[Pages, not lines](pages-not-lines.md) continues this entry.

## Together

*Quiet* is an EPYC of family 25, without IFMA. Three runs each in turn, in strict time, with a floor of 37 to 43 µs. *After* is `bb9f5ea1` with `b891ce49` to `db009a32`, `d847a4e6` and `cc540b52`.

| | `bb9f5ea1` | after |
|---|---|---|
| 992 at rest on 12 cores: µs | 104, 107, 102 | 88, 94, 90 |
| floors | 2.4, 2.7, 2.7 | 2.3, 2.3, 2.3 |
| % missed | 1.6, 1.4, 1.0 | 0.6, 0.8, 0.5 |
| `surge` on 16 cores: µs | 146, 149, 138 | 125, 132, 146 |
| % missed | 1.2, 1.7, 0.6 | 0.2, 0.4, 1.3 |
| conclusive | 0 of 3 | 3 of 3 |

## How small gains were measured

*Busy* is a Zen 5 beside other programs, with 256 controllers on 4 cores. Two fleets of one build side by side differ by up to 5% there.
So each option of the prefetch and the sleep was drawn anew at every wake, in one run, and timed until the next sleep. With 20,000 rounds for each, that shows 0.3 µs.
One controller was also single-stepped through 16 rounds. A round touched 1,130 lines of data and 2,000 of code, on 505 pages.

A C program with 300 processes gave the prices. A line that is not prefetched costs 160 ns, and one that is costs 7. Each page costs 50 ns more, even to a prefetch.
And the processor drops prefetches that come too fast: of 800 on adjacent lines, about a sixth were lost.

## What each change gained

Busy, in µs of a round of about 100, unless it says otherwise.

| change | gain | how |
|---|---|---|
| A controller's objects side by side (`heap.h`), afresh for its node | 2 to 3 | half of one run's controllers |
| The stack is prefetched; so is the list itself | 1.1; 0.4 | by wake |
| The pages are fetched in a shuffled order | 1.6 | by wake |
| Some of the interpreter's types are prefetched | at most 0.4 | by wake |
| The sleep is not made through the C library | 1.3 | by wake |
| Datagrams land in the frames that the node sends from, and the clock is read once for each batch | not timed apart; 6% of a controller with the first three rows | side by side |
| A plant copies all samples and setpoints in one call each | none shown: 2.6 before, and 2.7 on a busier machine | profiles |
| The weather is drawn 48 rounds ahead | about 1 | profiles |
| No IP identifier until a datagram needs fragments | 0.5 | profiles |
| Traces without CRC-32's tables and with fewer objects; delayed datagrams in a ring. The last change to the flags was in the same build. | 1.8 of 138 in a small `surge` | side by side |
| A signature check in four AVX2 lanes | 14.4 to 9.8 µs a check, warm | quiet |
| Higher limits for inlining at `-O2`, with wrappers, constructors and slow paths marked cold | 7% of a virtual round; live, within the noise | six builds on each of four cores |

The heap had been tried twice and dropped. Its gain was under the noise of the methods then. A controller has 5.7 to 5.9 MB with it and without.
The old and the new weather gave the same datagrams in 400 drawn cases with injected events, skipped rounds and floods.

The first AVX2 check was slower than the plain one, 14.4 µs against 10.8. GCC copied the 320-byte numbers with `rep movs`. Passing pointers, and multiplying by 19 before the products, gave 8.3.

A function that calls a cold one on every path is itself compiled for size. That happened to the loop, which made two frames, and to all code after `i64(x)` of a float. `perf` shows such code as `.cold`.

## What failed

| option | result |
|---|---|
| Loads in place of prefetches, so that none is dropped | The best in the C program, and 2.5 µs worse here. Two in five listed lines are not used in a given round. |
| Loading the whole heap | 15 to 19% worse: it is 280 kB |
| One line of each page first | The prefetch is 1.8 µs shorter, and the round 2.9 longer |
| Prefetching twice; into the second level; as not to be kept | 0.8 better to 1.0 worse; the same; 1.4 worse |
| Prefetching the libraries' data, the vDSO, free blocks, whole rings | from 0.3 better to 1.3 worse |
| Large blocks apart from small ones | no fewer pages |
| The interpreter's code copied to huge pages | nothing |
| Clearing the AVX-512 registers before the sleep | nothing |
| The traced functions marked hot; x86-64-v3 | nothing |
| Profile-guided compilation | 2 to 7% of a controller, and 10% of a virtual round beyond the new flags. Not kept: it needs the runtime libraries and a second compilation at each install. |
| Each island on one core, not on three | 0.5 to 4%, and its last node starts later. Not kept then, but [on more cores it gains far more](shifts.md). |
| In the C floor: connected sockets, `sendto`, one `iovec`, no thread, no checksum, a bound device, 120 bytes | each under 2 µs and near the noise; the best of them together 2 to 3 |

## What is left

Busy and at rest, by profiles, beside a floor of 49 µs.

| | µs | |
|---|---|---|
| kernel, with the return from the sleep | 50 | The floor's own symbols. It pays about 3 more for sockets and buffers that have gone cold, and sends one datagram fewer. |
| the prefetch | 11 | 770 lines on 95 pages |
| compiled Python | 16 | A whole virtual round takes 6 to 7. Its code lies on 144 pages. |
| the interpreter's and the C library | 7 | some 25 calls of native functions, signing, commits and delayed datagrams |
| signatures and tags | 5 | |
| the commit's thread | 4 | |
| plants, monitor and launcher | 6 | |
| judge | 4 | |

So all but the controller's own user time is 1.3 floors. For 1.7, that time would have to halve again, and no item in it is over a third of a floor.
A delayed datagram still makes its bytes and a tuple. Where time waits and the plant is late, a controller wakes and prefetches twice.
