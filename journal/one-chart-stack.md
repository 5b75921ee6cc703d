# One chart stack: Vega-Lite

**Problem.** At 199df50 the report was hand-made SVG, sweeps used Matplotlib, and PNGs came from resvg. Nothing could zoom, and a
live page and notebook figures would have made a third and a fourth way to draw. Matplotlib and SciPy were 237 MB of the install.

| option | against it |
|---|---|
| Extend the hand-made SVG | Zooming and live updates need the scales and ticks again in JavaScript. No PDF. |
| Matplotlib everywhere | 18 MB and 6 to 9 s for Tarnvale's page ([report-charts.md](report-charts.md)), and not interactive. |
| A small browser library, with Matplotlib for files | Each chart is written twice. |
| Vega-Lite | 0.9 MB in every page. Files need vl-convert, 84 MB. |

Only the last was built. A spec is data, so Python writes it once, a page feeds it, a notebook shows it and vl-convert saves it.
vl-convert is an extra. It also makes the pages' script when the package is built, so no minified code is committed.

## Against the old report

`experiments/time_tools.py` on two cores of a quiet AMD EPYC, 199df50 and e4fd2e1 in turn, three times each. Each made its own runs,
and the judge changed too, so `verify` is given as the part of `report` that is judging.

| controllers, rounds | `verify`, s | `report`, s | page, MB | `export`, s |
|---|---|---|---|---|
| 64, 3,000 | 0.50-0.55 to 0.65-0.99 | 0.76-0.80 to 1.21-1.48 | 0.18 to 1.14 | 1.0-1.3 to 1.5-2.0 |
| 640, 3,000 | 1.24-1.38 to 1.68-1.88 | 2.42-2.57 to 3.04-3.46 | 1.48 to 3.05 | 4.5-5.2 to 6.2-6.5 |
| 64, 30,000 | 0.99-1.24 to 1.12-1.17 | 1.56-1.89 to 1.94-2.33 | 0.29 to 1.20 | 4.1-6.3 to 4.7-5.2 |
| Tarnvale | 1.28-1.59 to 1.63-1.97 | 2.68-2.76 to 3.11-3.62 | 1.89 to 4.08 | 4.6-5.0 to 4.9-5.7 |

So the report is about half a second slower, part of it in the judge, and up to 2 MB larger. For that it holds transients round by
round, where the old one had 414 columns. A sweep of 4 seeds with figures went from 4.5-5.1 s to 3.0-3.3 s, and one of 40 from
12.2-12.8 s to 11.0-11.5 s. The gauntlet's page drew its first island 0.7 s after Chromium opened it, in one try.

## Points, not columns

Tarnvale has 7.7 million values to draw. Sending all and thinning in the browser would put the thinning into both languages. Fixed
columns leave nothing to zoom into. Instead a point stays only if the block of 2, 4, 8... rounds whose middle it is spans more than
1/200 of the chart. That is a few array operations for each level, and bounds the error. A restless island that still has too many
points gets its columns merged in pairs, extremes kept. Each island is compressed by itself, and only the one in view is unpacked.

## What went wrong

- vl-convert aborts the whole process on U+FFFF in a label, while it measures the text. Cleaning its output was too late; the spec
  is cleaned first.
- A legend with no entries gives an SVG of no size, which the PDF writer refuses. It happened in a sweep without a liar.
- Vega-Lite drops `xOffset` on a continuous axis with only a warning, and lets one layer's `legend: null` switch off all. The browser
  tests now fail on any console message.

## Time and size of the tools

Medians of three runs of `experiments/time_tools.py`, on two AMD EPYC cores:

| controllers, rounds | `report` | page | `export` | `compare` |
|---|---|---|---|---|
| 64, 3,000 | 1.2 s | 1.1 MB | 1.6 s | 3.4 s |
| 640, 3,000 | 3.2 s | 3.1 MB | 6.4 s | 18 s |
| 64, 30,000 | 2.1 s | 1.2 MB | 5.0 s | |

Lines are drawn right to 1/200 of a chart's height.
