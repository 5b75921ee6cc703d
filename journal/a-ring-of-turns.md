# A ring of turns on a full core

This replaces the turns of [who gets a full core](taking-turns.md), and most of the roaming of [an overload](overload.md).

## The problem

On 8 cores the squall missed a quarter of its rounds, and hundreds of gaps were over the 10 rounds that a verdict allows. On 10 cores it missed 4 to 9%, which should be bearable, and still lost verdicts to gaps.

Linux shares a full core by time. With 125 controllers, each is owed 80 µs in a round. One turn of 1 ms, whether an accuser's or a stolen one, puts its controller 12 rounds in debt.
And [the account](where-a-squall-goes.md) showed that being late was dear in itself: a late controller left its core, yielded, came back cold, and then slept.

Recent kernels charge a yield as a whole slice. So if all yield, all turns cost the same, and the core runs a ring. An earlier trial of that doubled the misses, and yields were rationed.
I see three flaws in that trial. Late controllers still roamed. Each decided alone, so those that yielded starved behind those that did not. And a yield was followed by a call to sleep, and only then by the prefetch.

## Each part by itself

The squall's first 600 rounds at `0efbfb83`, on an idle EPYC of family 25, with two seeds. The options were switches in one build, and ran in turn.

| on 10 cores | µs | % missed | longest gap | p99 of rounds to isolation | conclusive |
|---|---|---|---|---|---|
| as before | 101, 108 | 4.5, 9.5 | 9, 26 | 10.0, 14.3 | 1 |
| All on a core yield while any is late, with no sleep if the round is due by then. | 105, 109 | 5.8, 8.6 | 7, 7 | 10.7, 8.0 | 0 |
| **That, and nobody leaves its core.** | 96, 101 | 1.4, 3.4 | 3, 5 | 7.3, 9.0 | 2 |
| The same, but each goes by its own lateness. | 93, 103 | 2.7, 7.2 | 5, 6 | 7.3, 7.3 | 1 |
| The third, with a slice of 3 ms for 1 | 97, 106 | 1.7, 7.6 | 4, 4 | 8.3, 6.7 | 1 |
| **on 8 cores** | | | | | |
| as before | 116, 107 | 31, 25 | 22, 14 | 13.0, 11.3 | 0 |
| the third | 87, 105 | 7.8, 24 | 5, 9 | 13.0, 11.3 | 0 |

The yields end the long gaps, and staying ends the misses. On 8 cores only the share of missed rounds still stood in the way.

## When to leave a core after all

A busy program in another session can take most of a core, and its controllers must then leave. The monitor used to guess at that, by whether every core was behind.
Now each core has a cache line, in which the controllers keep the share of its time that they had. Over a half, they stay, whatever the monitor says. Under it, they do not yield, as each yield would hand a slice to the other program.
The share is averaged over 8 rounds, so a stall of three is sat out, and a program that takes the core is noticed after five.

These runs have links that rest, on both sides. The machine's host took cores away during all but the starred ones, so only large effects show. Each figure is one run.

| cores, and what else ran | % missed: before; with the ring | longest gap | p99 | conclusive |
|---|---|---|---|---|
| 8 | 49, 41, 48; 27, 29, 6.0* | 25, 19, 21; 18, 22, 7* | 16, 18, 19; 12, 16, 9* | none |
| 8, without `CAP_SYS_NICE` | 46; 44 | 22; 23 | 24; 27 | neither |
| 10, the same | 18; 2.8* | 13; 10* | 16; 10* | with the ring |
| 12 | 15; 1.2 | 35; 3 | 30; 5.3 | with the ring |
| 16 | 2.3; 1.1 | 13; 8 | 13; 7.0 | with the ring |
| 16, beside 16 busy loops of the run's session | 3.8; 1.4 | 17; 6 | 17; 5.3 | with the ring |
| 16, beside 2 and 4 in sessions of their own | 3.2, 6.8; 5.0, 8.5* | 36, 44; 37, 42* | 38, 19; 30, 29* | none |

**Beside programs of other sessions it is somewhat worse,** and gives no verdict either way. I infer that roaming controllers land on those programs' cores again.

Without the right to raise its priority, a plant now asks for a short slice. Else it would wait behind the ring for about two laps, by the scheduler's arithmetic. That was not measured apart.

## Not built

- **A baton:** each controller wakes the next by a futex, so that only two on a core are ever runnable. It would work on older kernels too, whose yield is weaker. Only Linux 7.3 was measured. But in C a chain of futexes gained nothing over timers, and a kill could drop the baton.
- **`SCHED_FIFO`** gives the same order, but needs root and [starves the syncs](the-peaks.md).

## What is left

[The manual](../docs/performance.md) has the runs with all of this. On 8 quiet cores both were conclusive, with longest gaps of 7 and 8. Most misses lay in the attack's first 50 rounds, which lost a quarter.

**On a slow machine the ring did not bound the gaps.** Five runs on 8 cores missed 22 to 41%, with longest gaps of 18 to 25, although two of them lost under a second to the hypervisor. An even ring would give 3 or 4.
I did not trace that. Turns of over a slice count as other programs' time, so a core in a deep overload may pass for one that is not full. The switch that never let anybody leave had gaps of 5 and 9.

## The long gaps, traced

**That guess was wrong.** I read each core's share every 50 ms, in three squalls on 8 cores of a crowded Zen 5. Through the attack it stayed at 0.7 or more, but for one look at one core. The run with gaps of 30 had one core at 0 to 0.1 for 0.3 s, at rest.

Three more runs had `perf record -C` on those cores. They had gaps of up to 115, 44 and 56 rounds. In each, a thread of the kernel held some core for 0.2 to 2 s at a time: `kcompactd` in one, and DAMON's `kdamond` in two.
Both were walking the mappings of pages, and a page of the fork server has a thousand of those.

Such a thread took up to 98% of its core, and not a 126th. I infer that this is Linux's autogroups: the run's session has the weight of one process, spread over all its cores. A controller must run once before it can leave its core, and 125 of them then need over ten rounds for that.

| remedy | why it was not built |
|---|---|
| The monitor moves a starved core's controllers from outside. | It is in the same group, and may be on that core. Seven cores do not carry the squall either. This is the lead for 12 cores or more. |
| The workers get a session of their own, with a higher weight. | It needs root, the launcher would starve instead, and a signal to the terminal's group would no longer reach them. |
