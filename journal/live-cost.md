# A live round costs cache misses, not instructions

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
| `time.sleep`, `recv` until it raises, `sendto` (`experiments/live_plain_udp.py`) | 86 |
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
whole start of 640 fell from 3.5 s to 2.6 s. Forking a replacement ahead of its `until` would hide the rest,
but the restart would then be staged, so it is not done.
