# What each command costs

`bench/commands.py` now times all 17 commands and nine calls of the API, and a test fails if a command is missing from it.
**The dearest five are all mostly virtual rounds:** `study`, `fuzz`, `attack`, `sweep` and `compare`. What was cut lies around those rounds.

## The result

An idle machine, 16 cores, `62b33bd` and `d874c4a` in turn, three runs each with `--rounds 1000 --seed 52100`. The controller is the same in both.

| seconds, old → new | CPU | wall |
|---|---|---|
| `compare`, 1,600 controllers | 36–41 → 32–33 | 5.8–6.6 → 4.9–5.3 |
| `run` | 30–32 → 27–30 | 4.0–4.3 → 3.7–3.9 |
| `export` | 11.1–14.9 → 10.4–10.5 | 3.4–4.0 → 2.9–3.3 |
| `gather` | 8.8–9.6 → 7.1–7.9 | 2.6–2.8 → 2.1–2.4 |
| `report` | 8.8–9.0 → 7.3–7.5 | 2.0–2.1 → 1.6–1.7 |
| `verify` | 4.1–4.8 → 3.6–4.0 | 1.0–1.3 → 1.0–1.1 |
| `sweep`, 10 seeds | 8.5–10.2 → 5.8–7.5 | 2.9–3.8 → 2.6–3.4 |
| `sweep`, 100 seeds | 43–44 → 36–41 | 5.0–5.4 → 4.5–5.4 |
| `study`, 2 trials | 17–19 → 12–14 | 4.1–5.0 → 3.1–4.0 |
| `attack`, 10 trials | 16.5–17.2 → 14.7–15.4 | 10.4–10.6 → 9.1–9.4 |

`fuzz`, the tenfold `attack` and `study`, the small `export` and the commands that take under a second did not change beyond their scatter.

## What each change gained

A busy machine, 4 cores, with and without the change in turn, two to four runs. The same code varied by a quarter.

| change | gain, in CPU seconds |
|---|---|
| Workers inherit their items, keep freed memory, give Arrow the same allocator as NumPy, and freeze what they inherit | `verify` 3.2–3.8 → 2.9–3.3; `report` 6.5–7.2 → 5.8–6.2; `export` 11.3–13.1 → 9.6–11.5, but 8.9–12.4 → 9.7–10.1 in another series, and 70 MiB less |
| of that, Arrow's allocator (one run) | the kernel's time in writing tables 0.97 → 0.34: mimalloc had it zero huge pages |
| of that, keeping freed memory (one run) | page faults of a run 208,000 → 134,000 |
| No worker imports pandas or the engine by itself | a small `study` 11.4–15.4 → 10.3–10.9; `sweep` of 10 seeds 8.1–9.2 → 5.9–7.3 |
| Profiles that name one file read it once (timed with the first row) | `check` of 1,000 controllers with a profile for each island 3.2–3.4 → 2.2–2.7 |
| A run's scenario is parsed once, and a chart's columns are halved without `reduceat` | `compare` of two runs 9.7–13.9 → 9.4–12.7, and 0.5 to 1 s less to wait |
| `compare` measures shifts from the plant's rows alone | within the scatter; that step fell from 1.6 to 0.9 in two profiles |

Old and new gave the same bytes in every table, store, page and printed result of ten commands, but for measured CPU time, the build's digest and `labelled.parquet`.
That file had differed from one export to the next. Its verdicts' dictionary repeated the empty word, and Arrow then left stray memory in the page.

## Wrong guesses, and what failed

- **`compare` is not dear because it reads twice.** Seven tenths of it is simulating the twin. Islands without an attack could be copied from a virtual first run,
  but a folder does not say which build made it, and a live run's islands never match. Not built.
- **No garbage collection during imports or at exit** changed nothing measurable in `init` or a small `verify`. Imports are 0.2 s, and 0.35 s with NumPy and Arrow.
- **Turning off huge pages in workers** gained nothing beyond the change of allocator.

## For 0.4.0

On 1,600 controllers and 1,000 rounds, the dearest commands that take one run were `screen` and `compare`. Four cores of a busy machine, old and new in turn, three runs each:

| change | wall seconds | CPU seconds |
|---|---|---|
| `screen` makes one string for each distinct cell of a column, keeps the signals by island, parses a unit once, and tests the islands side by side | 17–23 → 7.5–9.6 | 17–23 → 11–14 |
| the same, on one core, which leaves out the last of those (one run) | 10.1 | 10.0 |
| `compare` does not repeat a virtual run that bears this build's mark and has no plug-in or program | 20–22 → 11.6–11.7 | 54–59 → 31–32 |

`screen` printed the same, and its peak memory fell from 2.1 to 1.7 GB. The guess that it only lacked workers was wrong: over half of its time was reading five million rows,
and each island searched all signals of the fleet for its own. Reading is still on one core.

A user's code may read files that no mark covers, so its runs are still repeated.

`report` takes a third more CPU than at 9cd4876. A tenth of it is the search that says whether an island's links are robust, which `range` now needs.

## What is left

- **`attack` waits for its shrinking,** which tries one simpler plan after another on one core. So 10 trials take nearly as long as 100.
  The chain of plans is known in advance and could be tried side by side, at the price of wasted runs.
- **`study` repeats runs:** 217 of 1,134 in one study, half of them the peace. Sharing them between workers would hold each site's rows for each seed in memory.
- **`export --csv` spells numbers.** Over half of it is Arrow's CSV writer and the kernel's taking 830 MB. Without `--csv`, a folder of 43 MB gives 54 MB.
- **`check` is mostly its rehearsals.** They are now judged from their logs, without tables. With that and a cheaper round, 100 islands of 16 took 5.7 to 6.9 s on four cores, from 6.0 to 9.9, with the same JSON. 9cd4876 took 7.6 to 8.6.
  The rounds themselves are the largest part of the rest, so it would have to try fewer of them to be several times quicker.

## For 0.5.0

`verify`, `report` and `gather` had become 12 to 29% slower than at `a3b90305`. For a small folder that is about 0.1 s, and imports explain only part of it.
For 1,600 controllers, gathering itself cost the same in a profile, and judging 14% more. That is spread over the new rules for sections, outages and recorded faults, of which none has over 6%.

**The exit does matter, against the finding above.** `verify` of 16 controllers, three runs each in turn on a crowded Zen 5:

| | seconds |
|---|---|
| as before | 0.77–0.84 |
| **all objects are frozen at the exit,** so that Python does not collect its modules | 0.69–0.71 |
| that, and a collection only after 50,000 new objects | 0.62–0.67 |
| that, and no collection at all | 0.51–0.62 |

Only the first change is kept, since a run's forks would inherit the others. I feared for files that a plug-in leaves open, but no plug-in runs in the command's own process.
