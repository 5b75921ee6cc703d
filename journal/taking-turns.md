# Who gets a full core in a storm

This continues [the storm](the-storm.md). **The targets are still missed:** where 83 controllers share a core, the median isolation takes 2 rounds or more. [A ring of turns](a-ring-of-turns.md) has since replaced what was chosen here.

## Why one controller lost over 10 rounds

I suspected heaps of roaming controllers. A trace of the surge shows something simpler. Its three longest gaps, of 7, 10 and 15 rounds, each followed one turn of 1.6, 2.3 and 2.6 ms, with no change of core.
Linux shares a full core by time, so that controller waits until all the others have used as much. The longest gaps in the squall followed turns of 0.9 ms in the same way.

So the scheduler punishes just those on which an isolation depends: liars, accusers, and the thread that syncs. That thread waited 0.3 to 0.7 of a round at each wake.
Cheaper liars removed most of the long turns. Ten surges of 1,000 controllers and 1,100 rounds on 16 idle cores, with and without the turns below, then had longest gaps of 4 to 9, and were conclusive.

## The options

Runs of 340 rounds, each option in turn, on 12 cores of an idle EPYC with Linux 7.3. A round's cost drifted by a third during each series, so only large effects show. Ranges are over six runs, and *missed* is the percentage in the 50 rounds after the lie.

A squall of 800, before the calm round became cheaper. Only the first row has root.

| | median | p99 | longest gap | missed |
|---|---|---|---|---|
| The Python thread, with a raised priority | 1–3 | 5–19 | 5–17 | 9–31 |
| The native thread, with a slice of 0.1 ms | 4–8 | 11–25 | 9–18 | 11–38 |
| and a late controller ends its turn with `sched_yield` | 2–4 | 7–11 | 3–6 | 16–46 |
| and the thread is a pinned batch task | 3–4 | 9–12 | 4–6 | 17–44 |
| and nobody leaves its core | 3–4 | 8–12 | 3–5 | 17–45 |
| or instead, no lean rounds | 4–6 | 10–16 | 5–13 | 22–50 |
| No yield. The controllers lower their own priority by 10, beside that batch task. | 2–3 | 8–13 | 7–12 | 15–25 |

Recent kernels charge a task that yields for its whole slice. All turns then cost the same, and whoever does not yield, such as a store's thread or a plant, goes first. It works like a priority that needs no root and can be undone.
Older kernels ignore the slice or make less of the yield, and were not measured.

A squall of 1,000, with the cheaper round. *Turns* are a yield after each round that ends over 0.4 late, with a slice of 1 ms.

| | median | p99 | longest gap | missed | missed in the first 50 |
|---|---|---|---|---|---|
| root | 2–3 | 8–13 | 5–9 | 12–24 | 2–22 |
| root, turns, and a pinned thread with a short slice | 2–3 | 7–12 | 8–11 | 28–43 | 15–36 |
| no root | 4–5 | 10–14 | 6–9 | 15–32 | 6–27 |
| no root, turns, thread pinned | 2–4 | 9–12 | 5–12 | 20–37 | 19–32 |

In the surge without root, the same took the p99 from 10–12 to 5.6–6, in three runs each.

## What was chosen

Turns help an isolation, but on a core that stays nearly full they double the misses: all are late, where a few dear ones were. So **a controller may yield 10 times in a row, and then once in 16 rounds.**
With 333 controllers on 4 cores of a busy machine, and all ten allowed from the start:

| | median without | with | p99 without | with |
|---|---|---|---|---|
| squall, no root | 3, 4, 3, 3 | 3.5, 2, 2, 2.5 | 8, 6.7, 9.2, 7 | 11.7, 6.7, 5.5, 4.7 |
| squall, root | 2, 2, 2.5, 1 | 18, 2, 3, 2 | 6.7, 6, 6.5, 3.7 | 22, 6.7, 5.7, 5 |
| a tenth killed, root | 3, 5.5, 3.5 | 4, 3.5, 5 | 10.5, 14.7, 9.7 | 8.7, 7, 11.2 |

That is about a round without root, and nothing sure with it, for 2 or 3 points more of misses in those 50 rounds. I did not trace the run with a median of 18. Its longest gap was 7, and other programs shared its disk.
Several runs with turns had their longest gap from round 0, so none are allowed until a controller has earned them.

**The raised priority stays.** I deleted it first, and put it back: it still gave the fewest misses.

## What failed

- **Yields with the default slice.** Beside two busy loops for each core, a fleet at rest missed 9.5% of its rounds instead of 0.1 to 0.6. With a slice of 1 ms it missed 0 to 0.2.
- **Turns without the thread's short slice:** medians of 5 and 9.
- **Turns only once the monitor sees somebody starve.** It takes two to four rounds to notice, and the p99 stayed at 8 to 12.
- **Lower priorities for controllers** work, but cannot be undone, and would give any busy program beside the run most of a core.

## Lean rounds and the gossip stay

Without lean rounds the median was 2 rounds worse, as the first table shows. With a stride of at most 2, which [agrees in time](bugs/a-wide-island-agrees-late-when-news-is-slow.md), the surge's p99 was 9 and 10 instead of 5.6 and 6.

In a virtual squall, each controller checks 8.2 records, 7 of them in rounds 4 to 7 after the lie, and sends 55 pieces in 46 datagrams. About half of those pieces come after the checks are over, so they carry evidence.
`durable` [needs that evidence](isolation-records.md), and pacing it would only move work that already comes after the isolations. A profile of the dear rounds is flat.

A round still has two budgets of six checks, for readings and for records. A node at a stride of 4 needs 5.2 for readings alone. One budget of six would let slander starve them, and one of twelve bounds no more than today's.

## Together with the cheaper round

`python -m bench reinstated no-root --runs 2 --seed 8800` on 4 cores of a busy machine, with `66d26200` in turn and in brackets.

| | median | p99 | % missed | conclusive |
|---|---|---|---|---|
| `no-root`, 250 controllers | 1, 1 (3, 3) | 4.6, 5.4 (4.8, 8) | 0.21, 0.11 (0.68, 0.82) | 2 of 2 (1) |
| `reinstated`, 331 | 2.5, 2 (3, 4.5) | 12.5, 6.7 (6.7, 10.2) | 2.1, 1.8 (3.7, 5.3) | 1 of 2 (0) |

## What was left

[A later entry](the-peaks.md) takes these up.

- A fleet-wide reinstatement still has rounds of over 1.2 ms, and a controller can then lose over 10 in a row.
- For 15 rounds a storm takes the median turn from 60 µs to about 110, and a core with 83 controllers is idle for only a sixth of the time at rest. No order of turns mends that, nor the start, where every node signs and commits within 15 rounds.
- **The misses "at rest" are the start's.** Without turns, a squall of 1,000 missed 2 to 27% of its first 50 rounds, and 0 to 2.4% of the next 180.
- A killed process's exit takes 3 to 4 ms, and a trace shows such turns 3 to 15 rounds after the kill. Victims are made idle tasks unless they roam, and I did not check whether these did. Stopping them first and killing them later would move that, and was not built.
