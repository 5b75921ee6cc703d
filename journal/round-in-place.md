# A live round in place, and what is left of it

[A cold round](cold-round.md) continues this, and brings back a narrower prefetch.

With the new controller (`89e44d6`), 1,000 processes at rest on 16 cores cost 177 µs a round, beside a C floor of 42, and missed 12% of their rounds.
The target was 1.6 floors. We reached 2.4 to 2.8. *Quiet* below is a 32-core Zen 3 with nothing else on it, though its host had other tenants.
*Busy* is a Zen 5 that other programs filled, where only figures taken side by side mean anything.

## The account

`perf record` over 256 controllers under moving loads, busy, in percent of all samples. The total fell by a sixth between the columns.

| | `89e44d6` | `db7f887` |
|---|---|---|
| controllers: kernel | 26.4 | 29.0 |
| compiled Python | 17.6 | 19.4 |
| the interpreter's library | 15.5 | 9.1 |
| signature checks (`curve.c`, OpenSSL's hash) | 12.2 | 13.2 |
| `heap.c`, mostly its prefetch | 8.5 | 8.5 |
| libc, MACs, signing and the rest | 8.9 | 9.5 |
| the threads that commit | 6.0 | 6.0 |
| launcher | 2.5 | 2.6 |
| plants | 2.1 | 2.3 |
| monitor | 0.3 | 0.3 |

The compiled part has no hot spot: no function has over 2.5% of the total. Its samples fall on the first touch of an object, such as a reference count.
At rest and quiet (`e44ad8e`) the kernel has 41%, which is about one floor. So all the rest would have to fall to under half.

## What each change gained

Four builds ran at once on the same busy cores, 128 controllers each, once. Differences under 5 µs are noise.

| change | µs |
|---|---|
| `89e44d6` | 176 |
| datagrams, samples, clock and rows in place (`memory.c`, `udp.c`); SHA-512 inside `curve.c`; gates stamped by SipHash (`db7f887`) | 154 |
| a neighbor's last message refilled; ranks moved in place; a flat mean; one search for stand-ins; no prefetch (`e44ad8e`) | 149 |
| gains and generations in vectors; error paths marked cold (`24c6d19`) | 154 |

The parts of each row were not timed apart. Quiet, the first two steps together took 177 to 122, and the third gave 123: nothing, live.
In the virtual engine it gave 28 to 24 and 26 µs on two fleets, and 13.9 to 14.7 on a third. Each step left the rounds, verdicts and plant
tables of three virtual scenarios the same, bit for bit.

Counting the lines of the generated C with `gcov` found objects that the source does not show. `x if c else 0` boxes a native integer, and so does `for _ in`.
A calm round still makes some: each reading that arrives, the lists that carry readings, and what a spike delays. Signing and commits run bytecode.

Link-time optimization lets GCC use all cores on the one generated file: a build took 87 s, against 210 s for `make install` before.

## Does each C file pay?

`heap.c` was expected not to. Options were dealt to the controllers of one busy run, by process id:

| | without | with |
|---|---|---|
| the heap, at `db7f887` | 144 | 133 |
| the heap, after all changes (three runs) | 161, 172, 173 | 151, 166, 169 |
| prefetching all of it | 133 | 134 |
| prefetching only the node's own 55 to 95 KB (two runs, two kinds of prefetch) | 175, 180 | 173 to 179 |

So the heap stays, for 3 to 6%, and the prefetch went. `memory.c` is part of the first step above. A check in `curve.c` takes 14 µs warm, and
neither BMI2 nor x86-64-v3 code was faster. Its tests compare it with libsodium on odd points and scalars, and now on every length of payload.

## Misses come in bursts

Quiet, at rest on 16 cores, rounds 0 to 49 missed 45%, the next fifty 4%, and the 500 after them none. The worst lateness, 200 to 400 ms,
fell in rounds 0 to 12. Keeping all controllers pinned from the start changed nothing.

A profile by round shows why. In rounds 4 to 40, signature checks take 114 µs of a node's round, against 17 at rest: every node signs
its borrowed turns as the voltage is restored, and all others check each one. In the first four rounds every node also commits. A common load step
raises the cost nearly as much. Only fewer readings or a check that is twice as fast would fit that into 16 cores. Neither was tried.

## The storm

After the lie, the exchange of records nearly doubles every node's round for a dozen rounds. Part of that was page faults: the first pass through any code
after a fork copies pages, and interrupts other cores to say so. Each process now drills an isolation before it starts, and copies of a record
are not parsed. Busy, one run each, the excess over a calm round fell from 86 to 24 µs in the first three rounds, and from 186 to 110 in the next twelve.
A node also waits within its round for an isolation that is queued behind another write.

| quiet, 32 cores, 500 rounds, seeds 77 to 79 | median | p99 | worst | inconclusive |
|---|---|---|---|---|
| before (`24c6d19`) | 3, 2, 3.5 | 7, 6.6, 9 | 7, 7, 9 | 2 |
| after (`21e8a18`) | 2, 2, 2 | 7.5, 7.6, 6 | 8, 8, 6 | 0 |

The network alone gives 1, 6.1 and 7 for seed 77. A median of 1 needs each neighbor to sync in the round in which it hears the lie. But a tenth of the
nodes are 5 to 8 ms late in those rounds, and 30 to 50% of the syncs end a round or more later. My guess was that the exits of the 100 killed
processes fill the cores. The same storm with no kills gave 2, 8.5 and 9, so that guess has no support. (Two more such runs were spoiled by the host.)

## The virtual engine, and the commands

At rest, busy, islands of 16, 64 and 256 cost 12, 28 and 73 µs. A node takes a reading from each other node every 80 rounds, and the growth lies
in the code that reads, ranks and passes on readings. Cheaper edges make the ratio worse, not better.

Of the commands that do not simulate, `export` is the slowest on a tenfold input. Writing the labelled table beside the others gained nothing on
busy cores (6.2 to 6.9 s against 5.3 to 6.4), and was not kept.
