# Where a large run's time goes

`bench/account.py` records each host from outside, and makes the tables below.

## The question that one machine cannot answer

Four hosts of 500 controllers on one machine of 32 cores end their rounds within 0.5 s of each other, and are idle for a quarter of the time. So one machine has no tail to explain.
On 20 rented hosts the slowest took up to [1.72 times the grid's time](ten-minutes-of-ten-thousand.md#the-second-series), and the hypervisor's steal did not explain that.

**At the full size of 10,000 controllers, why are the last hosts last: slower cores, more work, or waiting?** The answer decides between a cheaper round and placing islands by each host's capacity. It needs the 20 hosts, since the tail is the slowest of them.

## The runs

0.4.1 ran three times on 20 rented machines of 8 AMD EPYC cores (family 25, no AVX-512), joined by tunnels with large packets. Each run had about 10,000 controllers and 120 s of grid time in the brief's weather. All islands were attacked halfway, and no host failed.
Time waited, and the long tables were left on the hosts, so `verify` has not judged these runs again. All three held: each of 750 to 783 liars was isolated, and no honest node.

Each cell has the seeds 5601, 5602 and 5603 in turn.

| | measured | limit | how the limit is counted |
|---|---|---|---|
| From the command to its exit, s | 163, 150, 151 | 120 | A live run cannot be shorter than its grid's time. This allows nothing for the start and the end. |
| From the command to the verdict, s | 149, 136, 137 | 120 | The same. |
| CPU for a controller's round, µs | 125, 124, 124 | 46 | The C floor, on each host just before and after each run. That is its median, and it ranged from 38 to 53. |
| Hosts that this CPU fills | 15.6 | 5.8 | 10,000 controllers at those costs, on cores with 10 ms for a round. |
| Rounds from a lie to its isolation: median; p99 | 1; 5 in all | 1; 5 | The virtual engine's figure for this weather, from the README. It was not measured again on this fleet. |
| The same in wall ms: median; p99 | 25; 108, 112, 118 | 10; 50 | Those rounds at 10 ms. |

| seconds until | half of the hosts | 90% | the last | tail |
|---|---|---|---|---|
| started | 10.1, 7.6, 8.2 | the same | 10.2, 7.6, 8.2 | under 0.1 |
| their last round | 131, 129, 129 | 136, 132, 132 | 146, 133, 134 | **9.6, 1.1, 1.8** |
| the verdict, which host 0 gives | | | 149, 136, 137 | |
| their exit | 163, 150, 151 | the same | 163, 150, 151 | 0.1 to 0.3 |

| until 90% had run their rounds | % of the cores' time |
|---|---|
| Computing and sending: the controllers' rounds | 65 |
| Computing: plants and monitors 4.7, judges 3.5, launchers 1.8 | 10 |
| Disk: the threads that commit 1.9, idle with a write out 0.1 | 2 |
| Outside the run's processes: the tunnels, the kernel's own threads and the recorder | 5.1 to 5.6 |
| Taken by the hypervisor | 1.4 |
| Waiting for the wall clock, on time | 12 |
| Waiting for another core of the host, while over 50 ms behind | 4.2 to 4.7 |

Threads' times are the scheduler's own sums. By the kernel's ticks, 55% of the busy time is user code, 38% system calls and switches, and 7% soft interrupts, which deliver datagrams. That is as far as sending can be told from computing without a profiler on each host.

## Why the last ones were last

**Their cores were slower, or were taken away. They had no more work, and no fault.** Each host had 494 to 505 controllers. The same round cost 105 to 148 µs by host, and the floor moved with it (a correlation of 0.75 over the 60 hosts' runs).
A host has 160 µs for each round of 500 controllers, and must pay for the tunnels from that too. All nine that fell over 4 s behind cost 140 µs or more, or lost 3% or more to steal.

| host, seed | fell behind by, s | µs a round | floor, µs | steal, % |
|---|---|---|---|---|
| 5, 5601 | 14.9 | 143 | 49 | 6.6 |
| 14, 5601 | 9.8 | 138 | 53 | 4.2 |
| 17, 5602 | 7.2 | 135 | 48 | 6.4 |
| 9, 5602 | 5.4 | 136 | 48 | 8.6 |
| 19, 5603 | 4.7 | 146 | 53 | 0.3 |
| 6, 5602, the quickest | 0.1 | 105 | 38 | 0.6 |

Host 19 was slow in all three runs with no steal, and its floor was 52 to 53 each time. So the earlier guess holds: some cores simply run slower, and the floor shows it before a run begins. Steal came and went: host 5 lost 6.6%, 0.8% and 2.1%.

## What follows

- **The hosts are busy, so give each less to do.** The run is within 1.4 times its limit in wall time, and at the limit in rounds to isolation. CPU is 2.7 times the floor, and 65 of the 77 points that the run uses are the controllers' own processes. Nothing else is worth speeding up first.
- **The tail needs placement by measured speed, and moves.** A count of cores would have dealt these hosts the same islands. A measurement at the start finds host 19, but not host 5, whose trouble came later.
- **The 14 s from the verdict to the exit are host 0's work alone,** while 19 hosts wait to hand over their stores. That is more than the start and the tail together in two of the runs. It goes once stores travel in the segments.
- The disk is no bottleneck, and hosts hardly wait for each other.

## The same on one machine

These are four hosts of 8 cores and 500 controllers each, for 30 s of grid time on an idle machine with AVX-512, with 0.4.0 and 0.4.1 in turn.

| | 0.4.0 | 0.4.1 |
|---|---|---|
| µs a round; the floor | 126, 111, 108; 39 to 47 | 113, 107, 106; 39 to 45 |
| Seconds to start | 11.8, 6.3, 6.3 | 6.6, 6.3, 6.1 |
| Tail of the last round, s | 0.5 at most | under 0.1 |
| Idle and on time, % | 10, 25, 29 | 24, 28, 30 |
| Steal, % | 6.4, 0.2, 0.0 | 1.2, 0.1, 0.0 |
| p99 of the rounds to isolation | 9.4, 7.4, 6 | 6.4, 6, 6 |

Steal fell from run to run, and 0.4.0 went first, so this shows no gain of 0.4.1.

**A lead that I did not follow:** the p99 of rounds to isolation rose with steal here, although time waited, and it did not on the 20 machines. These hosts shared one disk, and an isolation counts once it is synced.

## After the tape and sections

The same four hosts ran 20 s of grid time, with 0.4.0 and 08dd2936 in turn, on the seeds 5701 to 5703. That commit also measures loss within a host. The machine's own host was busy, so these do not compare with the runs above.

| | 0.4.0 | 08dd2936 |
|---|---|---|
| µs a round | 132, 131, 145 | 148, 130, 151 |
| Steal, % | 1.6, 0.5, 16 | 2.1, 0.5, 6.6 |
| Controllers, % of the cores' time | 73, 72, 68 | 79, 73, 78 |
| Plants and monitor, % | 4.9, 4.6, 5.9 | 7.0, 4.6, 7.0 |
| p99 of the rounds to isolation | 7, 7, 5 | 5, 5.5, 5 |

The pairs differ by 12%, 0% and 4%. The quietest pair shows no cost, but three such pairs cannot rule out one of several percent. Measure it again on a quiet machine before any speed work.

## After the switch to the ledger

The squall of 1,000 on 16 cores of one machine, at `--slowdown 1` with seed 70321. The two ran in turn, on a host with other tenants. All six held, with no false isolation.

| | a3b90305 | f616640c, on the ledger and with the tape |
|---|---|---|
| µs for a controller's round | 117, 99, 117 | 103, 105, 114 |
| seconds that the host kept its cores waiting | 5.9, 0.0, 2.6 | 0.1, 0.1, 1.5 |
| % of rounds missed | 0.6, 0.2, 0.4 | 0.2, 0.5, 1.1 |
| p99 of the rounds to isolation | 6.0, 5.3, 6.0 | 5.0, 6.3, 7.3 |
| seconds to start | 8.9, 4.9, 5.2 | 5.6, 5.4, 5.8 |
| seconds from the verdict to the exit | 2.7, 2.6, 2.9 | 2.8, 3.0, 2.8 |

The lower median is the host's noise. The three runs that hardly waited give 99 against 103 and 105, so the ledger, the tape and sections together cost about 5%.
The table of 20 hosts above has not been made again on the ledger.
