# The speed of 0.5.0, run by run

These are the runs behind [the manual's ranges](../docs/performance.md). **Every target of CPU, of missed rounds and of the start and the end was missed.** The gain over `a3b90305` is in verdicts: 18 of the 21 runs that have a partner were conclusive, for 10 of its 21.

## Strict time

`e1f01ec8` and `a3b90305` (*old*) ran in turn on seeds from 60601, on an idle EPYC of family 25. The floor ran for 100 rounds on either side.

| section, cores | floor | µs | % missed | median | p99 | over the virtual run's | start, s | end, s | inconclusive |
|---|---|---|---|---|---|---|---|---|---|
| `squall`, 8 | 41.7, 40.7, 37.2, 43.4, 43.1 | 79.5, 81.1, 76.8, 78.4, 82.3 | 3.74, 4.62, 3.24, 3.33, 5.35 | 2.5, 2, 2, 2.5, 3 | 11, 13.3, 9.7, 9.0, 7.7 | 6.0, 8.0, 4.7, 3.3, 2.3 | 8.3, 5.8, 5.8, 6.7, 6.3 | 5.7, 5.5, 4.5, 4.8, 5.6 | first and last |
| old | 38.7, 40.5, 40.3 | 96, 98.5, 108 | 17.2, 18.8, 24.5 | 3, 3.5, 6 | 11.7, 11, 14.3 |  | 7.3, 6.4, 6.2 | 5.5, 4.9, 5.9 | all |
| `squall`, 10 | 46.4, 42.6, 42.6 | 88.7, 87.7, 89.3 | 1.48, 0.98, 1.28 | 2, 1.5, 2 | 10, 8.0, 9.0 | 5.0, 2.7, 4.0 | 6.5, 5.4, 5.2 | 5.1, 4.6, 4.9 | first |
| `squall`, 12 | 49.2, 41.2, 47.3 | 107, 89.4, 101 | 0.97, 0.45, 0.62 | 2, 1, 1 | 8.3, 6.3, 9.3 | 3.3, 1.0, 4.3 | 5.5, 5.0, 5.2 | 5.9, 4.6, 5.1 |  |
| old | 50.3, 38.8, 45.1 | 129, 104, 111 | 7.86, 1.39, 2.01 | 2.5, 2, 2 | 11, 7.0, 10 |  | 6.9, 5.7, 5.4 | 5.1, 4.1, 5.1 | first |
| `squall`, 16 | 49.1, 42.8, 46.1 | 113, 88.9, 97 | 0.23, 0.06, 0.06 | 1, 1, 1 | 5.3, 6.3, 7.0 | 0.3, 1.0, 2.0 | 5.2, 4.2, 4.3 | 5.9, 4.5, 4.9 |  |
| old | 50, 44.3, 45.7 | 120, 107, 111 | 0.48, 0.29, 0.45 | 1, 1, 1 | 6.7, 8.3, 8.0 |  | 6.1, 5.2, 5.0 | 5.3, 4.4, 4.8 |  |
| `199df50` |  | 266, 163, 228 | 41.3, 11, 31.4 | 6, 4, 5 | 28, 10.3, 11 |  |  |  | all |
| `killed`, 12 | 45.7, 43.7, 39.5 | 96.2, 103, 93.1 | 0.58, 1.26, 0.62 | 1, 1, 2 | 7.0, 7.0, 7.3 | 2.0, 1.7, 2.3 | 4.8, 5.2, 4.8 | 4.7, 4.8, 4.5 |  |
| old | 41.3, 42.2, 38.7 | 116, 121, 103 | 3.84, 4.65, 1.17 | 2, 2, 2 | 6.3, 9.0, 7.7 |  | 5.9, 5.7, 5.2 | 4.4, 4.5, 4.3 | first |
| `reinstated`, 12 | 39.9, 42.1, 39.7 | 91.1, 101, 88 | 1.04, 1.38, 0.82 | 1.5, 1, 1 | 7.0, 7.0, 6.3 | 2.0, 2.0, 1.3 | 4.9, 5.8, 4.9 | 4.4, 4.8, 4.2 | second and third |
| old | 40.7, 40, 38.6 | 117, 111, 106 | 3.94, 2.98, 2.76 | 2, 2, 1 | 8.3, 7.0, 6.0 |  | 5.4, 5.8, 5.5 | 4.8, 4.6, 4.3 | all |
| `surge`, 12 | 41.2, 39.7, 39.1 | 105, 104, 98.7 | 0.38, 0.39, 0.20 | 1, 1, 1 | 5.2, 5.2, 6.2 | 0.2, 0.2, 1.0 | 4.9, 5.3, 4.8 | 9.7, 9.3, 8.2 |  |
| old | 41.1, 37.2, 41.4 | 118, 105, 113 | 4.44, 0.97, 4.01 | 2, 1, 2 | 9.2, 6.0, 9.4 |  | 5.6, 5.2, 5.6 | 7.8, 7.6, 8.2 | first and third |
| `dense`, 16 | 47.4, 44.3, 39.3 | 150, 143, 127 | 0.46, 0.27, 0.13 | 4, 1, 1 | 7.2, 6.6, 5.0 | 1.2, 1.6, 0 | 6.5, 5.3, 5.3 | 5.2, 4.7, 4.1 |  |
| old | 48.7, 47.8, 40.7 | 155, 153, 126 | 2.75, 1.67, 0.32 | 2.5, 2, 1 | 9.6, 8.0, 5.6 |  | 7.0, 6.4, 5.7 | 5.0, 4.6, 4.0 | second |
| `no-root`, 8 | 39.3, 43.2, 40.9 | 83.4, 85.2, 82.1 | 6.23, 7.62, 5.96 | 3, 5, 3 | 11.3, 22, 14.3 | 6.3, 16.6, 9.3 | 5.9, 6.2, 5.9 | 5.5, 5.6, 5.2 | all |
| `no-root`, 12 | 45, 46.9, 40.9 | 99, 97.8, 91.9 | 0.91, 0.77, 0.65 | 3, 2, 2 | 10.7, 10.3, 10.6 | 5.7, 5.0, 5.6 | 5.0, 5.9, 4.9 | 4.6, 5.2, 4.8 | first |

- Our inconclusive runs missed over 5% of their rounds, or had a gap that began within 13 rounds of the attack or within 2 of the reinstatement. So the peak is still what costs verdicts.
- The squall on 8 cores is at 1.8 to 2.1 floors. Its target of 0.55 would be about 1.4. The dense fleet gains nothing, as its links hardly rest, and is at 3.2 floors.
- A controller's own process took 90, 71 and 77 µs at rest, and 183, 152 and 159 in the attack's first 20 rounds. Old had 100, 84 and 97, and 179, 154 and 171. That was at `--slowdown 1.5` on 16 cores.
- **Where time waits, one squall on 8 cores was slower than old:** 122 µs for 112, where strict time takes 80. I neither repeated nor traced that.
- `--spread` among stalls took 2.38, 3.27 and 1.72 times the grid's time, for 1.01, 1.09 and 1.02 without it. Old took 2.17 for 1.03, in one run.
- 64 controllers took 155 and 99 µs, and HELICS 761 and 540.

The target asked for ten runs on 8 cores and ten without root. There was time for five and six.

## The commands

Seconds on 32 cores of the same kind of machine, in an earlier sitting and some 35 commits before. The first two runs of `policy`, `islands` and `spread`, and the first of `peer` and of the peak, are from it too. There was time for two runs, and for one of the searches and the orders.
The small inputs have 160 virtual controllers or 16 live ones, and 10 seeds or trials. `step()` is all 1,000 rounds with one detector, and includes `finish()`.

| | small | old | tenfold | old |
|---|---|---|---|---|
| `init` | 0.226, 0.181 | 0.21, 0.329 | 0.175, 0.314 | 0.189, 0.263 |
| `check` | 2.96, 2.62 | 2.25, 3.69 | 3.68, 4.2 | 3.84, 4.99 |
| `expand` | 0.296, 0.267 | 0.275, 0.531 | 0.442, 0.478 | 0.436, 0.497 |
| `run, refused` | 0.187, 0.187 | 0.198, 0.364 | 0.2, 0.212 | 0.189, 0.229 |
| `run` | 2.38, 2.07 | 1.99, 3.22 | 4.66, 5.7 | 5.05, 5.37 |
| `verify` | 0.926, 0.69 | 0.717, 0.955 | 1.42, 1.57 | 1.27, 1.49 |
| `gate` | 0.833, 0.765 | 0.783, 1.01 | 1.42, 1.56 | 1.27, 1.54 |
| `report` | 1.72, 1.29 | 1.31, 1.93 | 2.59, 3.1 | 2.39, 2.86 |
| `export` | 1.21, 1.34 | 1.51, 1.36 | 4.61, 5.77 | 4.41, 5.14 |
| `compare` | 3.02, 3.31 | 3.62, 4.06 | 8.73, 9.95 | 8.48, 8.83 |
| `screen` | 2.23, 2.18 | 2.41, 2.63 | 13.1, 13.5 | 14.4, 13.3 |
| `explain` | 0.54, 0.604 | 0.516, 0.761 | 1.38, 1.05 | 0.881, 1.07 |
| `gather` | 0.856, 1.01 | 0.8, 0.955 | 4.54, 4.03 | 3.5, 3.43 |
| `load()` | 0.113, 0.098 | 0.119, 0.108 | 0.255, 0.196 | 0.194, 0.195 |
| `save()` | 0.0155, 0.0152 | 0.0137, 0.0133 | 0.0771, 0.0525 | 0.0496, 0.0528 |
| `run()` | 2.25, 2.13 | 1.84, 2.16 | 5.71, 5.45 | 4.54, 5.04 |
| `open_run()` | 0.413, 0.411 | 0.283, 0.392 | 1.02, 1.07 | 1.07, 1.16 |
| `table()` | 0.355, 0.372 | 0.232, 0.324 | 0.423, 0.381 | 0.437, 0.406 |
| `frame()` | 0.0327, 0.0409 | 0.0437, 0.0294 | 0.189, 0.183 | 0.17, 0.166 |
| `figure()` | 0.335, 0.302 | 0.255, 0.299 | 0.627, 0.602 | 0.522, 0.481 |
| `report()` | 0.574, 0.65 | 0.367, 0.51 | 1.43, 1.61 | 1.28, 1.22 |
| `compare()` | 2.9, 2.88 | 2.09, 3.13 | 8.63, 8.47 | 8.9, 7.59 |
| `finish()` | 1.59, 1.61 |  | 8.98, 9.75 |  |
| `step()` | 5.99, 4.91 |  | 46.1, 50 |  |
| `run, live` | 6.78, 6.83 | 6.78, 6.77 | 7.71, 7.43 | 8.01, 8.11 |
| `verify, live` | 0.454, 0.462 | 0.479, 0.466 | 0.691, 0.668 | 0.687, 0.663 |
| `report, live` | 0.789, 0.807 | 0.803, 0.767 | 1.19, 1.25 | 1.14, 1.25 |
| `gather, live` | 0.686, 0.78 | 0.65, 0.663 | 1.24, 1.37 | 1.13, 1.37 |
| `replay, 5 s` | 1.52, 1.63 |  | 4.54, 4.59 |  |
| `replay --trace` | 1.47, 1.75 |  | 4.88, 4.44 |  |
| `run --resume` | 2.75, 2.8 |  | 3.93, 3.89 |  |
| `run --store` | 6.76, 6.74 |  | 7.9, 7.57 |  |
| `inject` | 0.26 | 0.23 | 0.202 | 0.233 |
| `stop` | 0.184 | 0.211 | 0.214 | 0.203 |
| `replay` | 1.58 |  | 3.91 |  |
| `sweep` | 4.01 | 3.97 | 5.47 | 5.23 |
| `fuzz` | 3.27 | 3.07 | 7.52 | 5.81 |
| `attack` | 7.5 | 3.14 | 10.7 | 10.2 |
| `study` | 5.17 | 4.78 | 30.5 | 24.1 |

One more pass on 8 cores of a crowded Zen 5 did not bear out the gaps of `attack` (2.1 for 2.5) and `study` (21 for 26). It did those of the tenfold `gather` (5.0 for 4.4), `fuzz` (12.2 for 10.8), `run()` (10.6 for 7.3), `report()` (2.1 for 1.6) and `figure()` (0.60 for 0.37).
There the tenfold `run` and `report` were a fifth slower too. Only [`gather`'s gap](command-cost.md#for-050) was traced. The small `open_run()`, `table()` and `report()` are up to 0.2 s slower.
