# Hosts that wait for each other

This extends [time that waits](time-that-waits.md) to a cell of several hosts, which [had stayed strict](a-time-for-each-cell.md).

## The problem

With `--spread` on [20 rented hosts](ten-minutes-of-ten-thousand.md), the warm-up chose slowdowns of 9.4 and 11, and the run was still inconclusive from round 5 on.
The hypervisor takes a core for a second at a time, so no fixed pace is safe. I had kept such cells strict because both sides of a partition must go on, and their times would part.

## The design

A host already had a hold and a barrier for each of its plant processes. Its monitor now keeps one more for each plant elsewhere that has a controller here. The sample lifts the hold, and the setpoints leave once the barrier is clear.

| question | chosen | the other options, and why not |
|---|---|---|
| How closely are hosts tied? | By round, through the datagrams that plant and controllers exchange anyway. | Heartbeats alone could keep hosts within a few rounds. Samples would then be that old, and [trailing had failed](time-that-waits.md) on one host. |
| Who waits for a far plant's controllers? | The monitor, which polls all those barriers ten times in a round. | A process for each could block, but 10 hosts of 500 would each need about 70 more. |
| What if a sample or a setpoint is lost? | It stays lost. Each heartbeat says how far its host has sent both, and so ends the wait. | Sending again needs timers on both ends, and would hide a lossy network from the plant but not from the neighbors. |
| What ties two hosts whose plant's host is dead? | Neither gives out a round that is over 2 ahead of the other's last heartbeat. | Nothing else does, and controllers drop a message that is over 5 rounds ahead. |
| When is a host given up? | After 3 s without an echo of a new heartbeat, counted in beats that the monitor ran. An echo gives back ten beats. | By the wall clock, a host that thaws would give up on all the others. Without the echo, a host that is deaf would be waited for, but would not wait. |
| What is sent to it then? | Only heartbeats, until it has [caught up](bugs/a-healing-cut-lets-a-host-read-the-next-round.md). Those stand for no round, so it logs a silence. | A host that thaws reads its sockets before its monitor can move the clock. It would isolate a liar in a round before the hijack, which is a false isolation. The receiver cannot sort datagrams by date, since garbage has none. |
| Who gives way when times have parted? | A host skips only rounds for which it stood still. For any others, the side that is ahead waits. | If the slower side always skipped, one host that is cut off, and so has less to do, would make nine others miss the attack. If it never did, an hour's freeze would stop the cell for 48 minutes more. |
| Which heartbeat witnesses a round? | Only the first in it. | If any would do, a loss of 30% would be logged as 1% at a slowdown of 4, and the judge would ask too much. |
| Where does a `stop` end a cell that is behind? | Heartbeats carry each host's end, and all take the least. | Each host's own round differs by one or two, and the tables would lose those rows. |

The price is that a cut in one direction becomes one in both after 3 s, and that a host's death stops its cell for 3 s. `--slowdown` still gives strict time, with neither.

No run has a slowdown for each cell any more, so that went from the terms, the timetable and the orders.

### Wrong guesses

- After a skip, I had the monitor wait for the next sample before it lifted a hold. With three hosts at three different rounds, that was a deadlock: a plant slept on the hold, and the host that owed the sample waited for that plant.
  One of the first 12 live runs with faults found it. The simulation had not, as its plants polled where real ones sleep. They now sleep too.
- Any freeze of over 10 rounds at first allowed a skip. In the same run, a monitor that had been stopped for 0.4 s thus skipped 48 rounds towards a host that had merely been cut off. Only a freeze that the others would not have waited out counts now.
- At first, any echo gave back all of the 3 s. A way that lost 95% then never counted as cut, and an independent check found the whole cell crawling at 0.5 to 1.2 s a round.

## On loopback

`experiments/spread_cell.py` at c8601e07 has three hosts, of which one gets a third of the time. Five such runs shared four cores.

| faults, one after another for 24 s | runs | result |
|---|---|---|
| A host or its monitor is frozen for up to 1.5 s. | 10 | All held, at a slowdown of 1.8 to 2.3. None logged a fault but a slow sync. |
| Hosts are frozen, cut off, lossy, killed and wiped, for up to 7 s. | 40 | All held. |

In all 50, `verify` gave the same verdict, and the hosts stopped in one round.
With today's rule for echoes, 8 and 32 more such runs all held. In one, the hosts obeyed the `stop` in different rounds, so the tables ended at the first. I did not trace that; a launcher that hears of a stop late can cause it.
The seeded simulation fails in 21 of its 51 cases if nothing is shunned, in 6 without the limit of 2 rounds, and in 13 if any host that is behind may skip.

## On real machines

Loopback has no delay and no hypervisor. So one question needs the ten machines of one cell: does a cell of 5,000 controllers give a verdict there, and what sets its pace?

Each had 8 cores and 500 controllers, at c8601e07, with a round trip of at least 2 ms. All 365 liars were isolated in both runs, with a median of 1 round and a p99 of 5, and no honest node.

| seed | rounds | faults | verdict | slowdown | start, s | s to the verdict |
|---|---|---|---|---|---|---|
| 41 | 1,200 | none | held | 6.4 | 13 | 6.9 |
| 42 | 1,500 | A host lost power 20 rounds before the attack, and came back. Two others were cut off for the last 180 rounds. | held | 4.1 | 10 | 4.7 |

In the first, the hypervisor took 277 s from one host's cores in about 95 s, and 1.5 to 81 s from the others. The verdict named that host. Another that I looked at was idle for 58% of the time, and its monitor took a fifth of a core.
So the pace is set by stalls and not by work: each stall of any of 80 cores stops them all. Plant processes may be apart only on a host that is its own cell. Between hosts, heartbeats would then no longer witness the rounds of each island.
`test_the_stalls_of_a_cells_hosts_do_not_add_up` shows this on two hosts, and is expected to fail.
