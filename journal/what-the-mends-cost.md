# What the mends since 0.4.0 cost

8f5c3ec1 and 8759007d ran in turn, three times each, on an otherwise idle machine of 32 AMD EPYC cores. Each cell has all three runs, in their order.
Tarnvale is `gridsieve run tarnvale --no-report`. The squall is `python -m bench squall --runs 1 --seed 5101 --rounds 1200`: 1,000 controllers in strict time on 12 cores.

| | 8f5c3ec1 | 8759007d |
|---|---|---|
| live Tarnvale, µs of CPU for a controller's round | 95.1, 84.7, 81.9 | 80.7, 90.1, 96.4 |
| virtual Tarnvale, the same | 12.5, 11.0, 12.8 | 12.1, 11.9, 14.4 |
| live Tarnvale's folder, MB | 51.2, 51.1, 51.1 | 51.1, 51.2, 51.3 |
| squall, µs | 131, 96.3, 101 | 103, 104, 117 |
| squall, % of rounds missed | 9.53, 0.94, 1.28 | 1.52, 1.68, 3.17 |
| squall, median rounds to isolation | 3, 1, 2 | 2, 2, 2 |
| squall, p99 of those | 9.0, 6.7, 6.0 | 8.3, 9.3, 7.7 |
| squall, conclusive runs | 2 | 3 |

Tarnvale held in every run, with a median of 1 round to isolation.
The new medians of CPU lie within the old ranges, so three runs show no cost. But every new squall was worse than the old code's two better ones, so a small one is not ruled out.

## With the ramp limit and the sensors' memory

The same method, for f4d450b2. The machine was slower for both commits.

| | 8f5c3ec1 | f4d450b2 |
|---|---|---|
| live Tarnvale, µs of CPU for a controller's round | 112, 110, 101 | 112, 106, 107 |
| virtual Tarnvale, the same | 14.1, 14.3, 12.6 | 14.3, 13.0, 13.9 |
| live Tarnvale's folder, MB | 51.4, 51.3, 51.3 | 51.4, 51.4, 51.3 |
| squall, µs | 118, 115, 113 | 126, 125, 119 |
| squall, % of rounds missed | 3.96, 2.92, 3.15 | 6.95, 7.19, 4.18 |
| the same, by the benchmark's floor | 0, 0, 0 | 1.97, 0.32, 0 |
| squall, median rounds to isolation | 2.5, 2, 2 | 2.5, 3, 2 |
| squall, p99 of those | 7.7, 8.7, 6 | 11, 13, 8.7 |
| squall, conclusive runs | 3 | 1 |

Tarnvale held all promises in every run, with a median of 1 round to isolation, and shows no cost.
**The squall does: about 9% more CPU, and two of three runs were inconclusive.** The floor missed rounds in just those two, so the machine had a part. But every new run was worse than every old one. Which change costs it has not been traced.

## That cost did not repeat

Five more pairs of the squall, with 17ba6a9f, which has the same ramp limit and memory.

| | 8f5c3ec1 | 17ba6a9f |
|---|---|---|
| µs | 130, 119, 104, 119, 102 | 121, 98.3, 95.2, 103, 102 |
| % of rounds missed | 9.48, 4.52, 1.47, 4.15, 1.24 | 4.56, 1.23, 0.76, 1.24, 1.35 |
| median rounds to isolation | 3, 2, 2, 3, 1.5 | 2, 2, 1, 1, 2 |
| conclusive runs | 4 | 4 |

The first run of each was inconclusive. In those the machine's CPUs waited 5.5 and 1.8 s for their host, and in all others under 0.3 s. So I had read too much into three pairs.

## With format 4

Three pairs for 56d1b065, after one to warm up, which is in brackets.

| | 8f5c3ec1 | 56d1b065 |
|---|---|---|
| live Tarnvale, µs | (89.8) 85.2, 81.9, 79.2 | (92.5) 95.6, 85.6, 88.6 |
| virtual Tarnvale, µs | (13.0) 12.7, 13.0, 12.3 | (13.2) 13.6, 12.8, 13.0 |
| live Tarnvale's folder, MB | 51.1, 51.1, 51.1 | 51.3, 51.3, 51.3 |
| squall, µs | (121) 97.4, 103, 90.5 | (112) 106, 109, 108 |
| squall, % of rounds missed | (4.81) 1.07, 1.23, 0.68 | (2.08) 1.59, 2.06, 1.86 |
| squall, median rounds to isolation | 2, 2, 1 | 2, 2, 2 |
| squall, conclusive runs | 3 | 3 |

Tarnvale held all promises in every run, with a median of 1 round to isolation. The live medians are 8% and 11% higher, and outside the old ranges. The five pairs above went the other way, so a cost of up to about 10% is neither shown nor ruled out.

## Ten pairs on 16 cores

`taskset -c 0-15 python -m bench fleet --runs 1 --rounds 1000`, with the seeds 98100 to 98109: 1,000 controllers in strict time, all attacked halfway. eb606996 has the release's controller and engine.

| | 8f5c3ec1 | eb606996 |
|---|---|---|
| µs | 107, 116, 114, 113, 120, 104, 105, 124, 116, 111 | 98.6, 116, 110, 114, 114, 114, 103, 120, 117, 128 |
| median of those | 113.5 | 114 |
| % of rounds missed | 0.13 to 0.64 | 0.08 to 0.58 |
| median rounds to isolation | 1 in all | 1 in all |
| p99 of those | 4.3 to 7 | 4.3 to 6.6 |
| conclusive runs | 10 | 10 |

That settles it for this fleet: the mends cost no CPU that ten pairs can show.

## All six sections

`python -m bench calm squall killed reinstated surge no-root --runs 1 --rounds 1000`, with the seeds 97310 to 97312. A star marks an inconclusive run.

| µs | 8f5c3ec1 | eb606996 |
|---|---|---|
| `calm` | 98.2, 89.6, 70.4* | 78.7, 69.6, 114* |
| `squall` | 112, 111, 97.7 | 103, 106, 122* |
| `killed` | 113, 107, 107 | 102, 105, 137* |
| `reinstated` | 120*, 109*, 107* | 109, 109*, 139* |
| `surge` | 128, 126*, 115 | 120, 123, 162* |
| `no-root` | 114, 114, 121 | 121, 112, 171* |
| seconds that the machine's CPUs waited for their host | 29, 22, 61 | 5, 5, 700 |

In the last series the machine's host was overloaded. The floor itself missed up to 8.7% of its rounds, the fleet 6 to 29%, and a median isolation took up to 162 rounds. No run broke a promise or isolated an honest node.

## Tarnvale at the release

| | 8f5c3ec1 | 87d6fa16 |
|---|---|---|
| live, µs | 91.4, 93.9, 87.8 | 97.3, 93.2, 85.9 |
| virtual, µs | 12.7, 12.9, 12.6 | 13.6, 13.0, 12.6 |
| live folder, MB | 51.1, 51.2, 51.1 | 51.4, 51.3, 51.3 |
| virtual folder, MB | 35.0 | 35.1 |

All twelve runs held, with a median of 1 round to isolation and at most 5.
