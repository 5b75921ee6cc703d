# What made the peaks dear

This continues [who gets a full core](taking-turns.md). Twelve cores have 120 µs for each of 1,000 controllers' rounds. The start, a storm, a mass restart and a reinstatement each asked for more, and gaps at the start cost verdicts.
The profiles are of 331 controllers on 4 cores of a busy Zen 5. A round's cost there moved by a third between runs, so only large effects show.

## How it was seen

I cut `perf record` by round, and laid each sample to the nearest compiled caller on its stack. At rest, libpython took 5 of the 120 µs. In every peak it took 24 to 32, in short trips through cold code.
**Being late made a round about 13 µs dearer,** since the yield, the look at a signal, the socket's count of drops and the change of core all went through Python's modules.

## The changes

µs for each controller's round in that peak, from one profile each before and after.

| change | before | after |
|---|---|---|
| A late round's system calls are native. | 13 | about 6, most of it the yield |
| Verdicts are noted without `json`. Each node has one for each neighbor at the start. | 4 to 5.5 | under 1 |
| A new node's first commit is made before round 0. Its setpoint is known, unless it has a rig, a plant of the user's or an early event. | 9 in the store's thread | 0 to 3 |
| The drill includes a reinstatement, and the island's names are listed once. | 15 | not profiled |
| The list of objects to prefetch is made in small steps, in rounds that are on time. | one turn of 1 ms for each controller in rounds 64 to 128, and one in a restart's round | none |
| A killed process is left to idle time until its restart is near, for at most 1 s. | The exits took half of the cores 13 rounds after the kill. | not traced |

Rounds missed in the first 20 of 333 controllers at rest, on two seeds: 883 and 828 before, 984 and 577 with the first two changes, and 487 and 194 with the early commit.

**A late controller now roams as a batch task.** It used to become an ordinary one, and then cut others' rounds in two wherever it woke.

## The order of turns

Squalls of 1,000 on 12 cores of an EPYC of family 25, on four seeds. Two fleets ran side by side, which was a mistake: it raised a round to 111 to 147 µs, so this compares the options in a deep overload.
Only the first row yields. *Missed* is the percentage in the 50 rounds after the lie.

| | missed | median | p99 |
|---|---|---|---|
| as before | 26–36 | 2–4 | 8–13 |
| no yields | 23–36 | 2–3 | 9–13 |
| **roaming as a batch task** | 10–17 | 1–2 | 6–10 |
| nobody roams | 13–32 | 2–4 | 8–14 |
| a priority that grows with lateness | 28–36 | 2.5–3.5 | 8–10 |
| a priority that grows with the last turn's length | 35–40 | 3–4 | 11–14 |
| a slice of 0.2 ms, and a yield in every late round | 25–32 | 3–5 | 11–15 |
| `SCHED_FIFO` | 5–17 | 11–44 | 12–49 |
| each posts when it is due, and one that gets the core out of turn naps | 47–53 | 3–4 | 7–14 |

`SCHED_FIFO` misses least, but isolations take very long. I infer that it starves the kernel's workers that end a sync.
I expected most of the naps, which need no root. They doubled a round's cost even at rest. Each has a timer of its own, which may be why; I did not trace it.
Phases weighted by the islands' sizes, together with a short slice for the launcher, gained nothing sure.

On the 4 busy cores, three or four runs each showed no sure gain from any of these, and none was kept:

- lean rounds from a lateness of 0.12 instead of 0.2;
- spare evidence and copies only in rounds that are on time, or once in ten;
- a slice of 3 ms, roaming only from a lateness of 0.7, or roaming even while every core is behind.

The yields stay. With root, one series favored them and one did not. Without root the medians were 4, 2 and 4 without them, and 3, 1 and 2 with them.

## What is left

[The manual](../docs/performance.md) has three runs of each section at `32312b58`. **No section meets all its targets.** 13 of 18 runs were conclusive, and none of `9cd4876`'s.
`41335778` was measured on another day, so its figures in brackets are no paired comparison.

| | CPU, µs | of which the floor | the target allows | % missed | median | conclusive of 3 |
|---|---|---|---|---|---|---|
| `calm` | 81–87 (80–95) | 40–44 | 68–74 | 0.24–0.42 (0.44–1.3) | | 3 (1) |
| `squall` | 103–105 (103–117) | 39–44 | 82–93 | 1.1–1.6 (1.8–5.2) | 1–2 (2–3) | 3 (2) |
| `killed` | 106–109 (109–116) | 39–44 | 83–92 | 1.4–3.2 (2.9–4.8) | 2 (3) | 1 (2) |
| `surge` | 111–118 (119–158) | 43 | 98–100 | 0.098–0.21 (0.32–6.9) | 1 (1–2) | 3 (2) |
| `no-root` | 115–125 (125–151) | 42–43 | 97–99 | 0.16–0.41 (0.30–3.1) | 1–2 (1–3) | 2 (3) |

- **The start still costs verdicts.** Three runs had their gap from round 4, 29 or 43. One of them missed 46% of a second, which looks like a stall of the machine. Their records were not kept.
  At rest, nearly all misses lie in one second. On the Zen 5 that is the first, where rounds 0 to 7 fill the cores.
- **A fleet-wide reinstatement** left two runs of three inconclusive. Every node checks and commits the orders in one round, and the liars' neighbors work out new keys. Before these changes that turn took a median of 460 µs, and nothing spreads it.
- **A storm asks for more than the cores have for about 12 rounds.** The targets allow one round's worth of misses in any second. No order of turns that I tried gave both that and a median of 1, so the work itself must shrink.
  The stores' threads take a tenth of the cores then, and the rest of the profile is flat.
- The squall's p99 of 6.7 to 11 is no better than the 6.3 to 9.0 before.
- A restart's cost was not timed again. Eight cores have 80 µs for a round, which is less than one costs at rest.

`test_work_that_all_nodes_do_in_one_round_costs_no_verdict` forces such a peak with a policy, on one core. It is expected to fail in strict time.
