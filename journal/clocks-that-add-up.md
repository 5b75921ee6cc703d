# Deadlines whose rounds add up

## The problem

Models that tested 0.4.0 wrote nine faulty controllers that it passed. Most of them needed only a brief cut, a restart or a swinging error.
Plain lies already had a clock that paused in a gap. Forgeries, sensors, trust and the time to an isolation each used streaks, which a gap set to zero.

## The choice

All of them now add up the rounds in which the observer could act.

| option | why not, or what it cost |
|---|---|
| Keep the streaks, and bridge short gaps | Any bridge has a length, and a duty cycle just beyond it. Not built. |
| One budget of 50 rounds for a sensor's whole fault | A sound detector that needs 5 rounds after each restart would fail at the tenth. Not built. A sensor's count starts anew at each mark. |
| One budget for a forgery, in each life of the neighbor | Chosen. It replaced three kinds of duty by one. |

## The check

A stricter judge may fail sound controllers. I stored 715 fuzzed runs of the stock controller of 0.4.0, and judged each with both judges. They are the seeds 44,000,000 to 44,000,999 whose islands have at most 24 nodes.
A quarter of those seeds had `--wide`, two thirds `--channels` and two fifths `--hardware`. One stored scenario could not be read back. In the other 714, no clause broke that had held, and none held that had broken.

Another 700 runs of the stock controller aimed at the new rules: forgeries near the limit, sines of up to 30 Hz and duty cycles, beside periodic cuts, pauses and crashes. None broke `caught`, `stale` or `hold`, and the running judge equalled `verify` in each.

`tests/judge/test_flaws_beside_nuisances.py` runs 22 flaws alone and beside eight nuisances, in 185 cells. Each cell also runs the stock controller, and compares the running judge with `verify`.
The judge of 0.4.0 failed 92 cells of the table's first version. Two fail now, and are expected failures: a flaw that drives its own converter to a limit, and a true miss of the stock controller.
The table has no budget of disk, and not every clause has a row.

## The second opinion

`tests/outside` shared the judge's mistakes on forgeries and on trust, and objected to any battery or dynamics. It now reads `equipment`, `peaks` and each node's data sheet.
I compared the two on fuzzed scenarios with `--hardware --channels` and at most 12 nodes, from the seed 0 on.

| policy | runs | that differ | why |
|---|---|---|---|
| `screened` | 296 | 0 | |
| `trim` | 64 | 0 | |
| `threshold` | 64 | 1 | A false isolation came back after a lost disk. The checker laid it to a `spoof` that never lied. |
| `observer` | 64 | 3 | One run had more incidents than the verdict lists. In one the judge rightly found that news of an isolation was ignored, long after the only span that the checker looks at. In one [the judge was wrong](bugs/a-restart-passed-for-trust.md). |

The checker still counts every move of a battery's limit as a stir, so it is the more lenient there.
