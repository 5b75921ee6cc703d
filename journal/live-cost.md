# A live round costs cache misses, not instructions

[A later entry](round-in-place.md) replaces the prefetch and the figures here.

A controller-round took about 25 µs in the virtual engine and 186 µs live, where a Python process that
only wakes, receives and sends took 86. `perf` showed no hot spot: the time was spread thinly over
whichever function touched something first. All figures are from a shared 32-core AMD EPYC virtual
machine, with 500 to 1,000 processes on 16 of its cores.

A C program with 640 processes, each following 200 pointers every 10 ms, showed why:

| the lines lie | ns for each |
|---|---|
| in private memory, one to a page | 293 |
| the same, in a huge page | 257 |
| in private memory, 16 to a page | 197 |
| in memory shared by all, one to a page | 86 |
| the same, in a huge page | 28 |

Forty other processes run on a core between two rounds, so everything private is cold. The cost follows
the number of distinct lines and pages that a round touches.

## Sockets

An empty controller, with five datagrams in and five out:

| option | µs a round |
|---|---|
| `time.sleep`, `recv` until it raises, `sendto` (`experiments/live_plain_udp.py` at `199df50`) | 86 |
| one C call that sleeps and calls `recvmmsg`, one for `sendmmsg` | **59** |
| the same under `SCHED_BATCH` | 62 |
| the same with don't-fragment, to skip the IP identifier | 63 |

## The heap

After a fork, Python fills the gaps in its parent's heap, so a controller's objects lie one or two to a
page. Other work on the machine moved whole runs by 30%, which hid the effect at first. The options were
therefore dealt to different controllers of the same run. Two runs of 496:

| option | µs a round |
|---|---|
| Python's allocator | 204, 216 |
| the same with the garbage collector off | 201, 215 |
| a heap of its own, prefetched on waking | **189, 200** |
| a heap of its own in a huge page | 189, 201 |
| both | 183, 194 |

The huge page went in first, and came out again. Zeroing it took 12 ms of CPU in a virtual machine whose
host supplies memory on demand. That is more than all the rest of a restart, and it added 2 MiB to each
controller. The guess that prefetching would win back most of the 90 µs of cold misses was wrong: the rest
are in the kernel, and in pages of the interpreter that a changed reference count has made private.

## Forks

A fork takes about 3 ms, and the child 8 ms more for its 1,000 page faults. One parent took 1.8 s to start
640 controllers, and would have needed 30 rounds to restart 100. With a nursery for every 32 members, the
whole start of 640 fell from 3.5 s to 2.6 s.

## A second look

The page tables' accessed bits showed that a calm round touches about 280 pages: 120 of code, 35 of its own heap,
and the rest scattered over the interpreter and its modules. The guess was that TLB misses were the cost.

Whole runs differ too much to show a few percent, so these options were dealt to the controllers of one run, or
switched in all of them every 70 ms. Figures are µs of the controller's own thread. *Busy* is 128 controllers on 5
cores of a Zen 5 machine that other programs filled. *Quiet* is 1,000 on 32 cores of a Zen 3.

| prefetch on waking | busy, even | busy, uneven | quiet, even | quiet, uneven |
|---|---|---|---|---|
| none | 143 | 195 | 105 | 117 |
| the whole heap | 142 | 174 | 106 | 120 |
| only blocks allocated or freed in the last two rounds, and the lasting ones | 138 | 178 | 106 | 120 |
| one line of each page | 141 | 180 | 107 | 120 |
| **the whole heap, as not to be kept** (`prefetchnta`) | 137 | 167 | 109 | 123 |

The last costs up to 5% where there is time to spare, and saves up to 14% where there is none. These did nothing, or
harm, and their code was not kept:

| option | with | without |
|---|---|---|
| the code of the interpreter and the compiled package in huge pages (four runs) | 174, 105, 80, 85 | 172, 103, 79, 89 |
| the heap in a huge page | 127 | 130 |
| the page tables of that code fetched ahead | 135 | 130 |
| everything that the heap points to fetched ahead (three runs) | 161, 174, 149 | 161, 160, 149 |
| no garbage collector | 129 | 130 |

So the guess was wrong. The first row also shows what does matter: the same run took 172 µs and then 79, as the
other programs on the machine stopped.

What was kept, from profiles of single rounds:

| change | before | after |
|---|---|---|
| the store compiled: Python's part of a commit | 265 µs | 115 |
| its files made before round 0: the whole first commit | 1,300 µs | 640 |
| signature tables and the heap mapped before round 0: page faults in each of rounds 8 to 40 | 18 to 24 µs | 5 |

What is left of a calm round is about half system calls and waking, which the floor pays too.

## Before and after, on one machine

The two commits ran in turn on one machine, on the same three seeds. The table gives ranges. Tarnvale is
`gridsieve run tarnvale --seed N --out DIR`: 640 processes at slowdown 1, where all seven promises held every time.

| | `c892c94` | `984c7c6` |
|---|---|---|
| Tarnvale: CPU | 159 to 165 | 102 to 112 |
| Tarnvale: rounds missed | 0.020 to 0.086% | 0.005 to 0.007% |
| Tarnvale: `late_ms`, p99 | 1.6 to 2.0 | 1.6 to 1.7 |
| Tarnvale: rounds to isolation, p99 (the median is 1) | 2.9 to 4.9 | 2.0 to 4.9 |
| the floor's CPU | 67 to 81 | 80 to 86 |
| 1,000, even: CPU | 162 to 187 | 109 to 116 |
| 1,000, uneven: CPU | 215 to 282 | 122 to 126 |
| 1,000, even: rounds missed | 0.49 to 1.9% | 0.029 to 0.033% |
| 1,000, uneven: rounds missed | 5.4 to 15% | 0.051 to 0.075% |
| storm, both fleets: rounds from a restart to `ok` | 23 to 305 | 10 to 19 |

The floor is the same code in both, so its range shows the noise. It was a Zen 3 with 32 cores.
The older commit's worst figures are from minutes in which the host was busy.
