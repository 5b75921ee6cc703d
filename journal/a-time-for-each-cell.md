# Each cell keeps its own time

A *cell* is the hosts that share islands. This extends [time that waits](time-that-waits.md) from one machine to a fleet.

## The problem

One warm-up fixed the pace of all hosts, and every heartbeat pulled a slower clock forward. On 16 cloud machines, 5,000 controllers chose a slowdown of 4.5 and used 14% of the cores.
Without `--spread`, those hosts share nothing but backups and orders.

## The design

Round 0 is due at one moment everywhere. So each host knows the round that the wall clock has due in each cell, which is an upper bound on where that cell is.

| question | chosen | the other option, and why not |
|---|---|---|
| What does a `stop` say? | A time of the wall clock. A strict cell turns it into a round, the same on all its hosts. A cell that is over 50 rounds behind ends 50 of its own later. | A round for each cell needs an answer from each before the stop can be given. One round for all makes a slow host run on for its whole lag. |
| When does an injected event begin? | 50 rounds ahead of the furthest cell that it touches. Those are asked, and one that is silent counts as on time. | The wall clock's round needs no question, but is thousands of rounds away on a slow host. A round for each cell would not be one event of `scenario.toml`. |
| Where does a host rejoin? | [Since replaced](bugs/a-rejoin-skipped-the-attack.md): at the least of the wall clock's round, and the last logged round plus 1.25 times the time since. Time runs no faster, so no earlier start got further. | At the wall clock's round, a fleet at slowdown 3 would take the run to be over after a third of it. At the last logged round, two starts could have run the same rounds. |
| Who witnesses lost rows? | A heartbeat carries its sender's round. Each segment repeats the newest that was heard of each start of each peer. | Logging each span that was heard makes calm logs grow with the run. A start that reached a round has run all before it, so one number is enough. |
| When is a backup silent? | Monitors beat by the wall clock, and each beat says when the next is due. The last ones say "never". | In grid time, a slow or finished host looks dead, and each change of backup sends the whole log again. |
| What does a cell of several hosts do? | [Since replaced](hosts-that-wait-for-each-other.md): it stays strict, at its own slowdown. | Both sides of a partition must go on, so their times would part, and one would have to jump at the heal. |

Measured faults were masks with an entry for each round. They are now sets of spans, since the judge asks for them again and again during a run.

### Wrong guesses

- I first gave every cell its own end. With `--slowdown`, a host that was frozen over a `stop` then lengthened the run from 72 rounds to 125, and an old test said so. Strict cells of one pace end together again.
- I named a controller if its excess over the round made up half of the lag at the lag's peak. In eight runs of slow code, that blamed the machine all eight times.
  Code that takes 12 ms costs about 4 ms a round, not 2. Sixteen slow nodes each have a small part. And the peak can come before the slow round has ended and been told. The verdict now sums over the whole run.

## Against a pacer on each host

Cells are independent, so a pacer on each host is what 9cd4876 does on one machine. That commit is the other design.
The fear was that every stall of any core stops a whole host, so that stalls add up. `experiments/live_time.py stalled` takes each of four cores away by itself, for 40 ms on average and 230 at most.

| controllers a core | share of each core taken | slowdown: pacer | slowdown: waiting | rounds missed: pacer; waiting |
|---|---|---|---|---|
| 32 | 5% | 1.67, 7.05 | 1.00, 1.03, 1.05 | 0.9 to 1.3%; none |
| 32 | 20% | 5.39, 9.02 | 1.48, 1.59, 1.60 | 1.2 to 1.5%; none |
| 60 | 5% | 12.2 | 1.16 | 0.2%; none |
| 60 | 20% | 12.8 | 2.06 | 0.7%; none |

All held. A pacer must make every round as long as a stall needs, while time that waits pays for each stall once. So waiting stays.

These are few runs, on a shared machine. The stalls were real-time processes, from which Linux can move a task, and it cannot move one from a core that a hypervisor has taken.
If every stall stopped the host, N cores that each lose a share s would give a slowdown of 1 / (1.25 (1 - s)^N): 1.2 for 8 cores at 5%, 4.8 at 20%, and 4.1 for 32 cores at 5%. Large noisy hosts are untried.

## Rounds to isolation, and the cost of waiting

At 120 controllers a core, the median isolation took 2 rounds. The thread that syncs queued behind a whole round of other controllers, and time did not wait for it.
A controller's round now counts as open until that sync has ended, or has had 0.7 of a round of its own time. So time waits for the thread's core, and a slow disk gets no more than about a round.

| 480 controllers on four cores | median | p99 (virtual: 5.7) | µs a controller-round in plants and monitor (strict: 4.5) |
|---|---|---|---|
| before | 2, 2 | 6.4, 6.7 | 11.8 |
| after | 1, 1.5, 1, 1 | 5.0, 5.7, 5.7, 5.7 | 9.4, 9.1 |

I had looked for the extra CPU in the controllers, but they cost the same as in strict time (150 against 149 µs). It was the plants, which polled 20 times in a round.
They now sleep on each other's holds, and poll less often the more controllers are late. I did not measure the two changes apart, and the machine's speed drifted by a fifth between runs.
Much of the rest is probably the waking of the controllers, which in strict time a timer does on nobody's account.

In three later pairs at 7a26cb63 (`cost`), a round cost 117, 144 and 110 µs in all, against 145, 139 and 150 at `--slowdown 3`. The run's own work kept the cores 95 to 97% busy.
Two earlier pairs gave 177 against 155, and 169 against 173. Other jobs filled the idle time of the strict runs, which probably made those dearer.

## Sixty crowded runs

`experiments/live_time.py crowded`, 600 rounds each, at 7a26cb63 on four cores of a shared machine. All 60 held, with the virtual engine's verdict on each promise, no false isolation and no uncaught liar.
The median isolation took 1 round in 58, and 1.5 in two. The p99 was at most 1 above the virtual engine's in 59. It was 7.1 against 5.7 in one, while the shared disk was slow.

Other jobs took up to half of the cores during the first eleven, so the table has only the other 49. Those jobs were of idle priority, but Linux's autogroups share the cores out before that counts.

| controllers a core | slowdown: alone | beside 16 bursty loops | frozen about once a second |
|---|---|---|---|
| 32 | 1.00 | 1.21 to 1.64 | 1.01 to 1.05 |
| 60 | 1.000 to 1.004 | 2.20 to 2.43 | 1.02 to 1.19 |
| 120 | 1.38 to 1.89, and 93 to 97% busy | 3.83 to 4.59 | 2.12 to 2.28 |

Only the runs alone at 32 a core were called real time. 9cd4876 did not take turns in these; [an earlier, smaller trial](time-that-waits.md#measured) has it.

## Other trials

- **Eight loopback hosts, one of them stopped for 30 ms of each 40.** That cell ran at a slowdown of 2.1 and the seven others at 1.0, in both runs. 9cd4876 slowed all eight to 1.9 and 2.0, and missed 4% of the rounds.
- **Four hosts, 5,000 rounds apart** (`apart`), beside another run and on a slow disk. Two hijacks that were injected one after the other were set for rounds 4,817 and 2,370. The slow host was replaced with an empty disk, and rejoined behind. Its backup was then destroyed. They lost 3 and 22 rounds of rows, and the run held.
- **Dense islands with swinging loads,** 500 controllers for 1,000 rounds, one run each: a slowdown of 1.9, where 9cd4876 had 16.4.
- **Code that sleeps or burns CPU,** on one node or all, always or only at the lie: none of the eight runs was called real time, and each verdict named the code.
- **The live page at 600 islands** (`experiments/live_page.py`): its server takes 53 ms for 250 ms of the run, and 22 ms for an answer of 73 kB. The browser takes 31 ms from an answer to its frame. That leaves out fetching and decoding every host's segments, which host 0 still does while the page is open.
