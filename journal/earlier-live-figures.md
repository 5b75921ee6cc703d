# The live engine's earlier figures

These stood in the manual. Up to 0.2.0, their storm had half of today's density and calm loads, so it hid [what an attack on every island costs](the-storm.md).

Unless a passage names another, figures are from commit `17f4380` with `--seed 7300`, on a virtual AMD EPYC (family 25) with 32 cores and Python 3.11, as root.
It took turns with `199df50` on three seeds, and with `7363587` on three more. **A range runs from the best run to the worst, and bold marks a missed target.**

CPU is user and system time of all processes, in µs for each round that a controller ran. The *floor* is a C process for each controller
that only wakes, receives and sends five datagrams. It is measured just before and after each run, and cost 37 to 50 µs.
Fleets have islands of 4 to 64 in Tarnvale's weather. *Under attack*, every third island has a liar, and every 1,000 rounds half of all loads step at once.

## 1,000 controllers in real time

Sections `cost` and `few-cores`: 2,000 rounds at `--slowdown 1`.

| load | cores | CPU | times the floor | % of rounds missed | the same after round 200 | passed `verify` |
|---|---|---|---|---|---|---|
| target | | | 1.6 at rest, 1.9 moving | 0.1; 0.3 on 12 cores | | |
| at rest | 16 | 97–116 | **2.3–2.6** | **0.12–0.45** | 0–0.03 | 6 of 6 |
| every other load always moving | 16 | 116–130 | **2.7–2.9** | **0.13–0.46** | 0.005–0.12 | 6 of 6 |
| under attack | 16 | 104–120 | 2.4–2.7 | **0.56–1.1** | 0.33–0.68 | 6 of 6 |
| under attack | 12 | 112–130 | 2.7–2.9 | **4.2–9.8** | 2.9–8.0 | **0 of 3** |
| at rest, `199df50` | 16 | 150–165 | 3.4–3.7 | 9.6–13 | 6.4–9.6 | 0 of 3 |
| under attack, `199df50` | 16 | 178–258 | 4.3–5.3 | 17–40 | 15–39 | 0 of 3 |
| under attack, `199df50` | 12 | 187–238 | 5.0–5.5 | 37–51 | 36–50 | 0 of 3 |
| at rest, `7363587` | 16 | 398–577 | 9.1–12 | 63–76 | 63–76 | 0 of 3 |
| under attack, `7363587` | 16 | 423–546 | 9.4–12 | 65–74 | 65–74 | 0 of 3 |

The runs that did not pass were inconclusive, but for five of `7363587`, which broke `stale`. The older commits cannot read the scenario with moving loads.

- **Cost.** The kernel takes one floor, and at rest no other part takes over a fifth of one. The [journal](fewer-readings.md) has the account.
- **16 cores.** Rounds are missed at the start and just after a common load step, when every node has new signed readings to check. No controller lost over 10 in a row.
- **12 cores.** A calm round nearly fills them, so those bursts last longer, and some controllers lose 11 or 12 rounds in a row. Leave out `--slowdown 1` there.

`gridsieve run tarnvale` held all seven promises in each of these runs: three of each commit, in turn, on fresh seeds and 32 idle cores.

| commit | CPU | in real time | % of rounds missed | rounds to isolation: median; p99 |
|---|---|---|---|---|
| `57bc3a7` | 117 | 3 of 3 | 0.007–0.010 | 1, and once **1.5**; 4.9 to 5.9 |
| `a099cb5` (0.2.0) | 93–100 | 3 of 3 | 0.006–0.010 | 1; 1.9 to 4.9 |

`gauntlet` too held all seven in three such runs of `f054469` and of 0.2.0, in real time and with a median of 1. Its p99 was 4.9 to **6.6**, and with 0.2.0 it was 2.9 to **29**.

Section `peer` runs 64 controllers under attack on 8 cores. They cost **0.17–0.21** of tuned HELICS 3.6.1, which only averages two floats, and `199df50` 0.19–0.21. The target is 0.125.

Section `endurance` runs for an hour, and only if you name it. It needs 47 GB of disk. At `8fbaec3`, on 24 cores of a newer EPYC with the other 8 busy, it cost 118 µs and missed 0.08% of its rounds.
Memory was flat: 6.5 MiB a controller, and 166 for the launcher. **It was inconclusive** at that commit, because twice a controller waited 11 rounds for a core.

At `c04f315` the same fleet ran at default settings on 14 cores, beside other work of idle priority, until `stop` after 61 minutes. It chose a slowdown of 2.5, ran 146,217 rounds and missed 0.007% of them. No promise broke, and the status was 0.

## The storm

Section `storm`, on 32 cores. In one round every island is attacked and 100 controllers are killed.

| rounds to isolation | median | p99 | worst liar |
|---|---|---|---|
| target | 1 | 6 | 10 |
| the network alone (virtual engine) | 1 | 4–5.5 | 4–6 |
| live, each run | **3**, 1, 1, 1, 1, 1 | **9**, 6, 5, 3, 4.6, 5 | **11**, 6, 5, 3, 5, 5 |
| live, `199df50` | 2, 2, 2 | 5, 5.5, 7 | 5, 6, 7 |
| live, `7363587` | 2, 3, 3 | 9, 11, 9.5 | 9, 12, 10 |

No liar went uncaught. **Two of the six runs were inconclusive.** In the first a controller had a gap at the start; the hypervisor was holding cores back in those minutes.
In the fifth a restarted controller ran a round without a sample, which has been mended. Three more runs at `f2237bf` all held, with a median of 1 and a p99 of 5 to 5.6.

A killed process's exit takes 4 ms of CPU, so the run leaves that to idle time. This needs root or `CAP_SYS_NICE`. Without it, expect a median of 2 ([journal](overload.md#the-storm)).

## The six sections at 0.4.0

Commit `32312b58` took turns with `9cd4876` on an idle machine, three runs each with `--seed 97310 --rounds 1000`. The floor cost 37 to 46 µs, and missed no round.
The first version, `7363587`, ran three of the sections once. For each of these fleets, the virtual engine gives a p99 of 5 to 5.7 rounds to isolation.

| section | CPU | floors | % of rounds missed | % in the worst second | rounds to isolation: median | p99 | conclusive |
|---|---|---|---|---|---|---|---|
| target | | | 0.1 | 1 | 1 | 6 | all |
| `calm` | 81–87 | **2.0–2.1** | **0.24–0.42** | **2.4–4.2** | | | 3 of 3 |
| at `9cd4876` | 118–145 | 3.1–3.2 | 6.2–19 | 34–53 | | | 0 of 3 |
| at `7363587` | 534 | 13 | 80 | 81 | | | 0 of 1 |
| `squall` | 103–105 | **2.4–2.6** | **1.1–1.6** | **5.7–12** | 1–**2** | **6.7–11** | 3 of 3 |
| at `9cd4876` | 149–206 | 3.8–4.5 | 22–44 | 53–71 | 8.5–10 | 19–28 | 0 of 3 |
| at `7363587` | 457 | 11 | 76 | 78 | 9 | 27 | `stale` broken |
| `killed` | 106–109 | **2.5–2.8** | **1.4–3.2** | **10–46** | **2** | **6.3–12** | **1 of 3** |
| at `9cd4876` | 204–234 | 4.7–5.2 | 42–49 | 64–68 | 9.5–11 | 24–30 | 0 of 3 |
| at `7363587` | 429 | 10 | 74 | 78 | 11.5 | 32 | `stale` broken |
| `reinstated` | 101–109 | **2.7–2.8** | **2.0–3.0** | **7.8–14** | 1–**3** | 6–**8** | **1 of 3** |
| at `9cd4876` | 149–178 | 3.7–4.0 | 22–34 | 56–62 | 8–10 | 20–32 | 0 of 3 |
| `surge` | 111–118 | **2.6–2.8** | 0.098–**0.21** | **1.3–3.3** | 1 | 5–**8.2** | 3 of 3 |
| at `9cd4876` | 183–199 | 4.1–4.3 | 15–21 | 39–44 | 5–6 | 26–29 | 0 of 3 |
| `no-root` | 115–125 | **2.7–2.9** | **0.16–0.41** | **1.8–4.4** | 1–**2** | 5–**8** | **2 of 3** |
| at `9cd4876` | 177–194 | 4.4 | 12–19 | 35–45 | 5–6 | 16–20 | 0 of 3 |

No run of `32312b58` broke a promise. No run of any version isolated an honest node, or left more liars uncaught than the virtual engine.
In each of the five inconclusive runs, a controller lost over 10 rounds in a row: twice at the reinstatement, and from rounds 4, 29 and 43 in the others.
`9cd4876` leaves restarted neighbors out of its rounds to isolation, which flatters it in `killed`. Where the cores are full, CPU for each round that was run grows with the rounds that are missed.

| wall ms to isolation | `squall` | `killed` | `reinstated` | `surge` | `no-root` |
|---|---|---|---|---|---|
| median | 16–22 | 22–28 | 17–28 | 13–14 | 14–25 |
| p99 | 71–108 | 67–121 | 54–82 | 51–80 | 53–80 |

## Up to 0.4.1

These are two runs each at `eb606996`, with `--seed 97310 --rounds 1000`. The floor cost 37 to 44 µs. For each of these fleets, the virtual engine gives a p99 of about 5 rounds to isolation.

| section | CPU | floors | % of rounds missed | % in the worst second | rounds to isolation: median | p99 | conclusive |
|---|---|---|---|---|---|---|---|
| target | | | 0.1 | 1 | 1 | 6 | all |
| `calm` | 70–79 | **1.9–2.1** | **0.24–0.29** | **2.4–2.9** | | | 2 of 2 |
| `squall` | 103–106 | **2.7** | **1.2–1.4** | **8.3–9.8** | **2** | **6.3–7** | 2 of 2 |
| `killed` | 102–105 | **2.6–2.9** | **0.94–1.5** | **5.5–12** | 1–**2** | 5.7–**9.3** | 2 of 2 |
| `reinstated` | 109 | **2.8–3.0** | **2.7–2.8** | **10–11** | **2** | **6.3–7.3** | **1 of 2** |
| `surge` | 120–123 | **2.9** | **0.25–0.40** | **3.6** | 1 | **6.2** | 2 of 2 |
| `no-root` | 112–121 | **2.7–2.8** | 0.07–**0.25** | 0.85–**2.4** | 1–**2** | 6–**7** | 2 of 2 |

In the inconclusive run, a controller lost over 10 rounds in a row at the reinstatement. A third run of each met an overloaded hypervisor, where the floor itself missed up to 8.7% of its rounds. **All six of those were inconclusive**, and cost 114 to 171 µs.
No run broke a promise, isolated an honest node, or left more liars uncaught than the virtual engine. Where the cores are full, CPU for each round that was run grows with the rounds that are missed.

| wall ms to isolation | `squall` | `killed` | `reinstated` | `surge` | `no-root` |
|---|---|---|---|---|---|
| median | 19–21 | 15–27 | 18–19 | 14–15 | 13–21 |
| p99 | 65–74 | 61–98 | 68–70 | 62–67 | 62–70 |

Section `fleet` attacks all islands halfway. On 16 cores, ten runs from the seed 98100 were all conclusive, at 99 to 128 µs, with a median of 1 round to isolation and a p99 of 4.3 to 6.6.
0.4.0 took turns with it, and [cost the same](what-the-mends-cost.md).

Twelve cores have 120 µs for each controller's round, and the squall needs most of that on average. So leave out `--slowdown 1` there, or use more cores.
This is one run each at other densities, at `32312b58`. On 8 cores, `--controllers 1500` gives a fleet of 1,000.

| section | controllers | cores | % of rounds missed | % in the worst second | median | p99 | conclusive |
|---|---|---|---|---|---|---|---|
| `squall` | 750 | 12 | **0.19** | **1.7** | 1 | 6 | yes |
| `calm` | 1,000 | 8 | **5.9** | **22** | | | **no** |
| `squall` | 1,000 | 8 | **22** | **38** | **4** | **18** | **no** |

Section `size` reads the squall's memory just after its attack. In one run that was 6.1 MiB a controller (target 7), and 5.6 in an earlier one at `9cd4876`.

At `41335778`, Tarnvale's 640 controllers ran live on 32 cores at default settings, without and with [dynamics](../docs/plant.md#dynamics) in turn. All six runs held all seven promises in real time, at a slowdown of 1.0.
On two seeds, dynamics raised the CPU from 90 to 91 µs and from 91 to 100: by 1% and 11% (target 15%). On a seed with a busy host it went from 114 to 95, so runs vary by more than dynamics seems to cost.

The journal has the account of what is left [in a round](around-the-controller.md) and [in a storm](the-peaks.md).
`endurance` runs for an hour, and only if you name it. It and `cost`, `few-cores`, `storm` and `peer` were last measured on [earlier commits](earlier-live-figures.md).

### An hour within a budget of disk

`experiments/soak.py` ran 640 controllers with moving loads and 20 lasting liars, once, at `e116b2b8` on 8 cores of a busy machine. In its ninth minute, each sync of a store was delayed by 0.3 s for 45 s. It held, and its folder peaked at 572 MB, within a budget of 833 MB, which is 20 GB a day.
Memory stayed flat. From the first quarter to the last, the launcher's median went from 199 to 201 MB, and the judge's from 275 to 296, with peaks of up to 457.
Finishing the folder and the report took about 50 s and at most 1.4 GB, with shared pages counted once.

### The virtual engine

This is two runs of section `virtual` at `41335778`, on an idle machine with `--rounds 1000 --seed 84332`. A third was cut off by a time limit while the host was busy.
The [journal](virtual-cost.md) has the account of earlier commits.

| 1,000 controllers | CPU, the rounds alone | CPU, judging included | of the floor (target 0.2) |
|---|---|---|---|
| at rest | 8.7–9.1 | 14.4–14.9 | **0.33–0.38** |
| moving loads | 10.1–10.3 | 16.8–17.0 | **0.42–0.43** |
| under attack | 9.4–9.6 | 15.6–15.9 | **0.39–0.40** |
| at rest, `199df50`, measured earlier | | 16.5–17.3 | 0.41–0.43 |

Section `islands` was last measured at `0946d7b`, with `--seed 61301`. A controller in an island of 64 costs 1.2–1.3 times one in an island of 16 (target 1.4), and in an island of 256 **3.0–3.1** times (target 3).
On a busy machine these reached **2.4** and **6.8**.

### The other commands

This is one run of section `commands` at `1d8676b3`, in turn with `9cd4876`, on 4 cores of a busy machine with `--rounds 1000 --seed 95101`. Figures are seconds, with CPU seconds in brackets.
`compare` and `screen` were timed apart on another seed, at `677a86e7`, and show the worst of three runs. The [journal](command-cost.md) says where the time goes.

| command | small input | time | ten times that | the same at `9cd4876` |
|---|---|---|---|---|
| `check` | 160 controllers | 2.5 (4.9) | 9.5 (33) | 13 (46) |
| `run --engine virtual` | | 2.6 (4.4) | 8.1 (23) | 11 (32) |
| `verify`, `gate` | | 0.8 (1.0) | 1.8 (4.0) | 1.9 (3.8) |
| `explain` | | 0.8 (0.8) | 1.1 (1.1) | 0.9 (0.9) |
| `gather` | | 0.8 (0.9) | 4.3 (8.7) | 3.3 (5.1) |
| `report` | | 1.4 (1.9) | 3.9 (9.3) | 3.0 (7.0) |
| `export` | | 1.3 (2.1) | 4.2 (11) | 4.1 (10) |
| `compare` | | | 12 (32) | 23 (62) |
| `screen` | | | 9.6 (14) | |
| `sweep` | 10 seeds | 4.2 (7.0) | 10 (31) | 11 (33) |
| `fuzz` | 10 seeds | 2.1 (6.0) | 13 (48) | 20 (73) |
| `attack` | 10 trials | 2.5 (5.3) | 13 (38) | 16 (51) |
| `study` | 2 trials, 1 seed | 4.2 (9.4) | 29 (81) | 48 (131) |

`init`, `expand`, `inject` and `stop` take at most 0.6 s. A call of the API costs about as much as its command, or less. `export` writes 54 MB for a folder of 43.

The searches share the controller's later gains. In [three runs in turn](what-the-protocol-costs.md) on a busy machine, `fuzz` took 0.56–**0.65** of the CPU of `9cd4876`, `attack` 0.36–0.60, and `study` 0.59–**0.66** (target 0.6).

## 10,000 controllers at 0.4.1

These are three runs of 0.4.1 at default settings, each of 120 s of grid time, on rented machines of 8 AMD EPYC cores. About 750 liars begin in one round, and no host fails.
All three held: every liar was isolated, and no honest node. `python -m bench.account` makes the fleet and records each host.

| | measured | target |
|---|---|---|
| rounds to isolation: median, p99 | 1, 5 | 1, 6 |
| wall ms to isolation: p99, most | 108–118, 163–229 | 150, 500 |
| wall time over grid time: median host, slowest | 1.00, 1.04–1.12 | 1.1, 1.5 |
| CPU | 124–125, or 2.7 floors | |
| seconds to start | 7.6–10 | 15 |
| seconds from the last round to the verdict | 3.3–3.5 | 10 |
| seconds from the verdict to the exit, with `--no-tables` | 14 | |

The slowest hosts have slower cores than the others, or lose them to the hypervisor. The journal says [where the time goes](where-the-time-goes.md).
It also has [runs of ten minutes](ten-minutes-of-ten-thousand.md#the-second-series) in which a host lost power, and short ones with `--spread` and in strict time.

With 16 controllers on each, the verdict came 0.40–0.46 s after the last round on 8 machines, and 0.91–0.94 s on 64. That is **2.1** times as long (target 1.5). The [journal](ending-a-large-run.md#shared-cores-or-host-0s-work) says why.
