# Drawing the report: our own SVG, not Matplotlib

Replaced by [one-chart-stack.md](one-chart-stack.md). The code and the experiment named here are at 199df50.

Every `run` writes the report, so its cost is added to each of them. Tarnvale has 40 islands with
2,560 lines between them, and the page must stay under 15 MB and 15 s on two cores. The same figures
must also come out as SVG and PNG files, and no chart should be written twice.

## Options

1. Matplotlib, saved as SVG into the page (`experiments/report_matplotlib.py`). The experiment has no
   legends and no timeline, which flatters it.
2. SVG text from NumPy arrays, with resvg to turn that same text into PNG.
3. Data in the page and charts drawn by a script. This was not built: files could then be exported
   only through a browser, or by writing each chart again in Python.

One island's estimates and grid, from the same 280 thinned columns. Three runs of that script on
Tarnvale, in CPU time, on a busy AMD EPYC machine:

| | first island | each further one | size | times 40 islands |
|---|---|---|---|---|
| Matplotlib | 0.45 to 0.58 s | 145 to 225 ms | 452 kB | 6 to 9 s, 18 MB |
| own SVG | 0.01 s | 10 to 17 ms | 73 kB | 0.4 to 0.7 s, 2.9 MB |

Matplotlib misses the size before the rest of the page is counted. Ours writes a line as relative
steps in whole half-pixels and drops the points inside level stretches. The price is about 300 lines
for scales, ticks and paths, and legends laid out from a guess at the width of a letter.

## Thinning

Each column keeps both extremes. Taking every n-th round, or picking one point a column, can lose a
spike. The honest range is thinned outward too, so a small excursion could hide inside the widened
band. Excursions are therefore found round by round, and marked above the chart.

## Wrong guesses

- The plan had a reader of its own for the long tables. The judge's reader already gave aligned
  blocks in flat memory, and using it means that a chart cannot disagree with the verdict.
- Four charts were to be enough. In the first run that broke `agreement`, a gap of 0.005 was one
  pixel on the share chart. The gap now has a chart of its own, on a logarithmic scale.
- A liar was first drawn from `rounds.parquet`. That holds the honest controller under the malware,
  so the liar looked like everybody else. Charts and the data set now use `claims.parquet`.
- `explain` first called a framed node "isolated", with a proof that held. The framer had made the
  message up, which a link's MAC cannot rule out. A hijacked observer's notices are now set apart.

On 400 fuzzed runs (seeds 1000 to 1399, a third of them with a baseline policy), `explain` went
through 2,484 isolations of untouched folders, crashes on bad disks included, and raised no alarm.
