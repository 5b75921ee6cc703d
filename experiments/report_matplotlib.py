"""Draw an island's four charts with Matplotlib and with the report's own SVG, from the same
thinned data, and compare time and size.

    python experiments/report_matplotlib.py RUN_FOLDER
"""

import io
import sys
import time
from pathlib import Path

import numpy as np

from gridsieve.judge.setting import Setting
from gridsieve.runfolder.archive import Archive
from gridsieve.tools.report import charts
from gridsieve.tools.report.thinning import HEALTH, LIMITS, QUANTITIES, Thinned

ISLANDS = 8
COLUMNS = 280


def with_matplotlib(thinned: Thinned) -> str:
    from matplotlib import rcParams
    from matplotlib.figure import Figure

    rcParams["svg.fonttype"] = "none"
    figure = Figure(figsize=(9.2, 7))
    x = np.linspace(0, thinned.columns.rounds, thinned.columns.count)
    for axes, quantity in zip(figure.subplots(4, sharex=True), QUANTITIES, strict=True):
        axes.set_title(quantity)
        if quantity in LIMITS:
            axes.hlines(LIMITS[quantity], 0, x[-1], linestyles="dashed")
        else:
            honest = thinned.honest[quantity]
            axes.fill_between(x, honest.low[:, 0], honest.high[:, 0])
        for health in HEALTH:
            band = thinned.bands[quantity, health]
            both = np.stack([band.low, band.high], axis=1).reshape(2 * len(x), -1)
            axes.plot(np.repeat(x, 2), both[:, ~np.isnan(both).all(axis=0)], linewidth=0.8)
    text = io.StringIO()
    figure.savefig(text, format="svg")
    return text.getvalue()


def with_own(thinned: Thinned) -> str:
    return charts.estimates("island", thinned) + charts.grid("island", thinned)


def main() -> None:
    archive = Archive(Path(sys.argv[1]))
    islands = [
        Thinned(Setting(case), archive.dossier(number), COLUMNS)
        for number, case in enumerate(archive.cases([])[:ISLANDS])
    ]
    for draw in (with_own, with_matplotlib):
        start = time.process_time()
        draw(islands[0])
        warm = time.process_time()
        size = sum(len(draw(thinned)) for thinned in islands) / len(islands)
        each = (time.process_time() - warm) / len(islands)
        print(
            f"{draw.__name__}: first island {warm - start:.2f} s,"
            f" then {1000 * each:.0f} ms and {size / 1000:.0f} kB an island"
        )


if __name__ == "__main__":
    main()
