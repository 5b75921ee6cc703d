# One log per host, and faults that the run measures itself

[real-machines.md](real-machines.md) has the later runs, which changed the rejoin, the witnesses and the slowdown. [witnessed-gaps.md](witnessed-gaps.md) replaces the allowances around a stall.

## The problem

At 199df50 the controllers did their part on real machines, and the simulator did not. Of 14 runs with a real fault, one held
without a hand-written `--outside` file. Host 0 was the only place where records met: a guest could not hand over once that folder
was closed, and under 5% loss a destroyed host took 16 s of rows with it. A restarted plant replayed its log, and so could write a
past that no controller had seen. [many-hosts.md](many-hosts.md) describes that design.

## The options

| option | why not |
|---|---|
| Move a lost plant to another host | It needs a majority, so an even split stops every plant. From a copy 2 s behind, shares came out 0.010 to 0.055 from those that controllers had seen. |
| A replicated store, such as etcd | Nothing is elected, so nothing needs one. |
| Let host 0 follow all logs all the time | One host would take in 45 MB/s at 10,000 controllers. It does so only while somebody watches. |
| **Every host logs for itself and copies to the next; faults are derived afterwards** | Chosen. |

Only the first was modelled; the others were reasoned.

## Decisions

- **Hosts log observations, never faults.** A monitor logs each missed heartbeat and each round that it skipped. Whether that was a
  silence depends on whether the other monitor ran, which only `gather` knows. The rules are one pure function, tested on made-up logs.
- **A witness covers only what it saw.** Twenty rounds of SIGSTOP do not excuse a gap of sixty.
- **A witness needs only 6 rounds to count.** With the same threshold of 10 for witness and victim, a stall of 11 rounds for a
  controller and 10 for the monitor would make a run inconclusive.
- **A hijack on a host without a log keeps its row,** unless no peer heard that host. Its lies may have left before the host died, and
  dropping the row would make their isolation false.
- **A run is as long as its longest log.** Cutting all at the round of a `stop` that one host got late would leave stores newer than the rows.
- **Only host 0 injects.** Notes name an event by its index, and two hosts that number events during a partition would collide.
- **The backup is chosen by heartbeats, not by slow acknowledgements.** A new backup gets the whole log, so a choice that flipped under loss would feed the congestion.
- **Orders reach workers through shared memory.** The clock's page holds their length, so a round pays for one comparison.

## What real machines showed

Virtual machines joined by tunnels with an MTU of 1,500; islands of 16, `--spread`, a liar in each. The tunnels took 0.7 to 0.9 of a core
on each 8-core machine. In no run did a promise break, a liar in reach go uncaught or an honest node get isolated.

| trial | faults | verdict | what followed |
|---|---|---|---|
| 256 on 4 × 4 cores | none | held | |
| the same | even split, pause, power loss of host 0, 5% loss, empty disk, slow disk, clock step, partition over the end | inconclusive: 3 controllers had gaps just after the pause | A measured stall gets the 20 rounds of start-up that a `pause` event has. |
| the same | pause, 5% loss, empty disk, host 0 destroyed and replaced | inconclusive: one gap of 13 rounds, at 86% load | Nothing. The monitor had waited for a core, so it was overload. |
| 1,008 on 8 × 8 cores | none ordered; the tunnels stalled by themselves | inconclusive: old samples at round 12 | See below. |
| the same | as the second, with a one-way cut and a lost host | inconclusive: 3 controllers had gaps after the pause | A thaw is allowed a fifth of the freeze, up to 40 rounds. |
| the same, at 8f9100f | none ordered; 7 stalls by themselves | held | |
| the same | as before, with two pauses and a partition that outlasted host 0's wait | held, on two of eight logs; held again after `gather --hosts` | |
| the same | twelve drawn at random: loss, pauses, power losses | held | |

Dead hosts' logs ended 4 to 23 rounds before their last heartbeat on a clean network, and 20 to 53 at 5% loss and a 20 ms round trip.

**A wrong guess: that a late monitor is no witness.** It first judged a heartbeat by when it read it, so each round that it skipped had
to leave seven unjudged, and a busy start had no witness for a stall. Now it logs only heartbeats that were not in its socket when
they were overdue. Being late can then hide a miss, but never invent one. Plants and monitors also ask for a higher priority.

## The pace

The metronome's horizon went: a frozen machine now skips rounds, and the monitor is the witness. The first slowdown comes from one
warm-up's CPU time alone. For 256 controllers on 2 cores, nine starts on three machines chose 3.0 to 5.1, where the old rule had
chosen 2.3 to 8.4 for one load. What is left is the spread of CPU time itself on shared machines.

`experiments/live_crowded.py` at 9bd2b8e, 1,000 rounds, three seeds each:

| | controllers | held | rounds missed | longest gap |
|---|---|---|---|---|
| 32 late busy loops on 8 cores, with the governor | 160 | 3 | 0.1 to 0.4% | 4 |
| the same at `--slowdown 1` | 160 | 3 | 0.3 to 0.4% | 4 |
| 4 late loops on 2 cores, with the governor | 64 | 3 | 1.8 to 1.9% | 6 |
| the same at `--slowdown 1` | 64 | 2 | 2.0 to 7.0% | 4 |
| 2 loops on 8 cores, always pinned | 160 | 3 | 0.4 to 0.8% | 10 |
| 24 loops on 8 cores from before the start (8f9100f, six runs) | 160 | 5 | 0.9 to 1.5% | 11 |

So the governor stays. It can only follow, though. **Ignoring other programs altogether was wrong:** on a crowded machine, start-up at slowdown 1
left gaps of over 10 rounds before the governor could act, in the last row and in three Tarnvale runs at a load of 80 to 95 on 32 cores. So a governed
run now glances at the idle cores. With under half idle, it starts at the pace that those, or an eighth of all, can hold, and the governor brings it down.
An idle machine, and many machines, still choose from CPU time alone. After that, Tarnvale held in 3 of 3 runs of 400 rounds at a load of
108 to 129, starting at 5.1 to 6.5, and 160 controllers beside 24 loops in 4 of 4.

Deleting the launcher's look at idle cores brought back long gaps of pinned controllers. In its place, the monitor unpins everybody for
300 rounds once any worker is 3 rounds late. That alone did little, since the worst gap is the first. Hosts with under 8 controllers a core pin nobody.
160 controllers on 8 cores, taking turns:

| | longest gap beside 2 loops: median and worst of 12 | CPU without loops, µs, in 4 runs |
|---|---|---|
| unpinned after a late worker | 5.5, 14 | 136 to 150 |
| **and for the first 300 rounds** | 4, 9 | 134 to 140 |
| never pinned | 4, 10 | 141 to 148 |
