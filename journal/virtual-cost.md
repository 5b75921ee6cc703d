# What a virtual round costs, and what is left

The target is a fifth of the C floor for the whole command, about 9 µs a controller-round. An island of 64 should cost at most 1.4 times
one of 16 for each controller, and one of 256 at most 3 times. **The first is missed by half, the second is met on an idle machine, and the third nearly.**

## Where it stands

Three runs each of 1,000 controllers and 1,000 rounds, the commits in turn. CPU is in µs a controller-round. `199df50` refuses the moving loads' profile.

| idle, 4 cores, seeds 61301 on | the rounds alone | the whole command | of the floor |
|---|---|---|---|
| `0946d7b`, at rest | 7.4–7.8 | 11.8–12.4 | **0.29–0.30** |
| moving loads | 8.9–9.7 | 14.2–15.5 | **0.34–0.37** |
| under attack | 8.3–10.7 | 12.8–15.9 | **0.31–0.38** |
| `199df50`, at rest | 14.3–14.9 | 16.5–17.3 | 0.41–0.43 |

| busy, 2 cores, seeds 73401 on: the whole command | at rest | its seconds | under attack | its seconds |
|---|---|---|---|---|
| `08d29d3` | 10.3–13.3 | 5.7–7.5 | 12.3–14.2 | 7.2–8.2 |
| `199df50` | 17.3–17.9 | 9.2–9.7 | 21.2–23.1 | 11.4–12.6 |
| `7363587` | 20.0–23.5 | 10.5–12.5 | 20.1–31.1 | 10.8–16.5 |

| a controller's cost, over that in islands of 16 | islands of 64 | of 256 |
|---|---|---|
| `0946d7b`, idle | 1.24–1.28 | **3.04–3.14** |
| `0946d7b`, busy | 1.0–**1.7** | **4.3–6.8** |
| `08d29d3`, busy, in turn with that | 1.3–**1.7** | **5.1–6.6** |
| `08d29d3`, busy, seeds 73401 on | 1.2–**2.4** | **4.9–5.2** |

Nothing in the engine's rounds changed since `bd279db`, so the better ratios come from [the controller](fewer-readings.md) or from the machine; that commit was not run beside these. The busy machine
ran 1,000 live controllers on its other cores. It slows large islands most, probably through the shared cache.

The rounds alone are 0.18 of the floor, so the target leaves under 1 µs for what now takes 4.5. In one busy run at rest, those were:
imports and the scenario 0.5, keys, starts and the log 1.0, tables and stores 1.2, the manifest with its 2,000 syncs 0.6, and the judge 1.4.
None has a hot spot. The [savings in the workers](command-cost.md) took a third of the page faults, but the whole command's gain was within its scatter at rest.
`199df50` spent only 2.3 there, and had no digests.

## The earlier result

An idle machine with 32 cores, old (`5c4f6d0`) and new (`bd279db`) in turn, three runs each. Fleets are those of `bench/fleets.py`, with
seed 8100 and 1,000 rounds, on 4 cores. The floor was 41 to 47 µs. The new commit also has that day's changes to the controller.

| CPU, µs a controller-round | old | new |
|---|---|---|
| 1,000 at rest: the rounds alone | 11.6 to 14.2 | 8.2 to 8.7 |
| the whole command | 16.5 to 19.5 | 12.8 to 13.5 |
| that, over the floor | 0.38 to 0.44 | **0.30 to 0.31** |
| the same under loads that never rest | 0.47 to 0.50 | **0.35 to 0.40** |
| 512 in islands of 16: the rounds | 9.6 to 10.7 | 6.6 to 6.7 |
| islands of 64, over that | 1.51 to 1.65 | **1.46 to 1.59** |
| islands of 256, over that | 5.1 to 5.6 | **5.0 to 6.5** |
| a seed of `fuzz`, in seconds (16 seeds) | 0.96 to 1.12 | 0.92 to 0.96 |

## The account

One run of the new code: 1,000 controllers at rest (seed 4100), with one worker. Phases were timed with `process_time`, and the rounds were
split by `perf`. It cost 9.1 µs. On a shared machine the same run can cost twice as much, so only the proportions carry over.

| part | µs |
|---|---|
| imports | 0.3 |
| the scenario, keys, starts and store images | 0.5 |
| rounds: writing and reading datagrams | 1.6 |
| the law, the screen and the gate | 1.1 |
| passing on readings, and the board | 1.0 |
| signatures | 0.7 |
| allocation, commits and other calls into the interpreter (the remainder) | 1.0 |
| the engine and its rows; the weather; the plant | 0.3; 0.3; 0.2 |
| the log, with compression | 0.3 |
| tables and stores | 0.5 |
| the manifest: a digest and two syncs for each store | 0.4 |
| the judge, with its own digests | 0.9 |

## What each change gained

On a busy machine the same code took from 8 to 50 µs within minutes. So builds ran at once on one core, and their CPU times were compared,
once each. Figures are the fall in the cost of the rounds, on 256 controllers (160 in the storm).

| change | islands of 16 | of 64 | uneven | storm |
|---|---|---|---|---|
| A link's two frames go back and forth, and nothing is copied | 9% | 8% | 8% | 5% |
| Odd rounds run the nodes backward, so the last to run are still in the cache | 1% | 8% | 2% | 5% |
| A tag is worked out only when somebody takes the bytes (`Box`), with the row above | 22% | 20% | 11% | 11% |
| An island's nodes share each parsed reading, and what its signer knows of it | 8% | 8% | 17% | 3% |

The first three left every table and store of those four fleets the same, bit for bit, and the fourth changed none of them by itself. Sixty fuzzed
scenarios (seeds 9000 to 9059) gave the same digests with all four as with none, where every datagram is bytes and nodes run in order.

**The price of the third:** between honest nodes, a virtual run now compares keys where a live one compares tags. Datagrams of a hijacked node or to it,
delayed ones and those that a test taps still carry real tags. So the virtual figure leaves out most of SipHash, which was a tenth of it.

Two small changes were not timed by themselves. Each public key is converted for the key exchange once, not once for each link. And the shared
tables have smaller row groups, since each island's judge decoded a whole one.

## What failed

- **Huge pages** (`MADV_COLLAPSE` on the worker's heap) gained 8% in an island of 256, 0 to 7% at 64, and lost 7 to 9% at 16. Not kept.
- I expected the log's transposing and compression to matter. They are 3%.

## Why the targets are missed

- **A fifth of the floor.** The controller is 5.4 of the 6.2 µs of rounds, and has no hot spot. What lies outside the rounds is 3 µs in this account and
  4.4 to 4.9 on four cores. About half of that does not grow with the rounds. Handing messages over as objects would save most of the 1.6 µs of
  the codec, but the two engines would no longer run the same code over the same bytes. It was not tried.
- **Large islands.** A node takes a reading from each other node every 80 rounds, passes it on over each link, and moves it in four sorted rows. The heartbeat
  cannot grow longer with the island, since `range` looks back only 200 rounds. Every saving on the rest of a round makes the ratio worse.
- **`fuzz` gained little,** within the scatter. Before these changes, 12 seeds spent 55% of their time in honest rounds, 12% in malware, which is interpreted,
  9% in the judge, 9% waiting to delete the run folder on a busy disk, 5% in gathering and 4% in the generator.

## `export`

One thread read, labelled and wrote everything. Now the three long files are written side by side, a few islands are labelled ahead, and pandas is never
imported. The CSV files are the same byte for byte. Seconds on 8 cores, in the same runs as the first table:

| | old | new |
|---|---|---|
| 160 controllers | 1.1 to 1.7 | 0.7 to 0.9 |
| 1,600 controllers | 3.7 to 4.6 | 2.8 to 3.6 |
| its CPU | 8.1 to 9.4 | **8.7 to 12.7** |

So the wait fell by a fifth, and the CPU rose: more threads touch more fresh pages. PyArrow's other allocators saved some of that, within the scatter.
What is left is spelling out 700 MB of numbers, and the kernel's taking them. By CPU on a busy machine, `compare` is the dearest command on that input,
at twice `report`: it judges two runs, and then reads both again for its page.
