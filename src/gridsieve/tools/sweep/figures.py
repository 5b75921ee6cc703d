"""A sweep's means as figures, sized for one or two columns of a paper.

The first varied key with numbers for values goes along the x axis, and the other keys make a line
each. Without such a key, each variant gets a row. Markers and dashes differ as well as colors, so
that a figure survives being printed in gray.
"""

import re
import textwrap
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Any, NamedTuple

import matplotlib
import pyarrow as pa
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.ticker import MaxNLocator

from gridsieve import workers
from gridsieve.tools.sweep.tables import CONFIDENCE

Row = dict[str, Any]

FORMATS: dict[str, dict[str, Any]] = {
    "svg": {"Date": None},
    "pdf": {"CreationDate": None},
    "png": {},
}
COLUMN_INCHES = 3.5
PAGE_INCHES = 7.16
# The palette of Okabe and Ito, which stays distinct under color blindness.
COLORS = ("#0072B2", "#D55E00", "#009E73", "#CC79A7", "#E69F00", "#56B4E9", "#000000")
MARKERS = "osD^vPX*<>h"
DASHES = ("-", "--", "-.", ":")
STYLE: dict[Any, Any] = {
    "font.size": 8,
    "axes.titlesize": 8,
    "axes.titleweight": "bold",
    "axes.titlelocation": "left",
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.linewidth": 0.6,
    "grid.color": "0.9",
    "grid.linewidth": 0.5,
    "xtick.labelsize": 7,
    "ytick.labelsize": 7,
    "legend.frameon": False,
    "legend.fontsize": 7,
    "lines.linewidth": 1.0,
    "lines.markersize": 3.5,
    "savefig.dpi": 300,
    "pdf.fonttype": 42,
    "svg.hashsalt": "gridsieve",
    "text.parse_math": False,  # a $ in a user's name is a $
}
NOTE: dict[str, Any] = {"fontsize": 6, "color": "0.35"}


class Panel(NamedTuple):
    file: str
    column: str
    title: str
    unit: str
    absent: str  # why a variant may have no value
    limit: float | None = None


PANELS = (
    Panel("isolation", "isolation_median", "Isolation time", "rounds", "none isolated"),
    Panel("uncaught", "uncaught", "Liars not isolated", "per run", "no verdict"),
    Panel("false-isolations", "false_isolations", "False isolations", "per run", "no verdict"),
    Panel("settling", "settling_median", "Settling time", "rounds", "no step settled"),
    Panel("voltage", "voltage_deviation", "Worst voltage error", "per unit", "no verdict", 0.05),
    Panel("share", "share_max", "Peak current", "per unit of rating", "no verdict", 1.0),
)


class Layout:
    """How the variants are arranged in a panel."""

    def __init__(self, means: pa.Table, keys: list[str], name: str) -> None:
        numeric = [key for key in keys if not pa.types.is_string(means[key].type)]
        self.along = next((key for key in numeric if len(means[key].unique()) > 1), None)
        self.seeds = means["runs"][0].as_py()
        self.series: dict[str, list[Row]] = {}
        for row in means.to_pylist():
            words = [
                f"{key.rpartition('.')[2]} = {row[key]}" if key in numeric else row[key]
                for key in keys
                if key != self.along
            ]
            self.series.setdefault(", ".join(words) or name, []).append(row)
        self.labels = _labels(list(self.series))
        self.looks: list[dict[str, Any]] = [
            {"color": color, "marker": marker, "linestyle": dash}
            for _, color, marker, dash in zip(
                self.series, cycle(COLORS), cycle(MARKERS), cycle(DASHES)
            )
        ]
        self.inches = 1.9 if self.along else 0.85 + 0.2 * len(self.series)

    def plot(self, axes: Axes, panel: Panel, title: str) -> None:
        axes.set_title(title)
        if self.along is None:
            self._rows(axes, panel)
        else:
            self._lines(axes, panel, self.along)

    def _rows(self, axes: Axes, panel: Panel) -> None:
        for place, ((row,), look) in enumerate(zip(self.series.values(), self.looks, strict=True)):
            mean = row[panel.column]
            if mean is None:
                where = axes.get_yaxis_transform()
                axes.text(0.04, place, panel.absent, transform=where, va="center", **NOTE)
                continue
            axes.errorbar([mean], [place], xerr=_whiskers([row], panel), capsize=2, **look)
            _mark_count(axes, row, panel, (mean, place))
        if panel.limit is not None:
            axes.axvline(panel.limit, color="0.4", linestyle=":", linewidth=0.8)
        axes.set_yticks(range(len(self.series)), self.labels)
        axes.set(xlabel=panel.unit, xlim=_from_zero(axes.get_xlim()))
        axes.set_ylim(len(self.series) - 0.5, -0.7)
        axes.xaxis.set_major_locator(MaxNLocator(4, steps=[1, 2, 5, 10]))
        axes.grid(axis="x")

    def _lines(self, axes: Axes, panel: Panel, key: str) -> None:
        everywhere = sorted({row[key] for rows in self.series.values() for row in rows})
        span = everywhere[-1] - everywhere[0]
        nudge = span * min(0.015, 0.1 / len(self.series))  # so that equal points stay visible
        for place, (rows, look) in enumerate(zip(self.series.values(), self.looks, strict=True)):
            rows = sorted(rows, key=lambda row: row[key])
            x = [row[key] + nudge * (place - (len(self.series) - 1) / 2) for row in rows]
            y = [float("nan") if row[panel.column] is None else row[panel.column] for row in rows]
            axes.errorbar(x, y, yerr=_whiskers(rows, panel), capsize=1.5, elinewidth=0.7, **look)
            for row, point in zip(rows, zip(x, y, strict=True), strict=True):
                _mark_count(axes, row, panel, point)
        named = zip(self.labels, self.series.values(), strict=True)
        if none := [name for name, rows in named if all(row[panel.column] is None for row in rows)]:
            words = textwrap.fill(f"{panel.absent}: {'; '.join(none)}", 40, max_lines=3)
            axes.text(0.03, 0.07, words, transform=axes.transAxes, **NOTE)
        if panel.limit is not None:
            axes.axhline(panel.limit, color="0.4", linestyle=":", linewidth=0.8)
        axes.set(xlabel=key, ylabel=panel.unit, ylim=_from_zero(axes.get_ylim()))
        axes.set_xlim(everywhere[0] - 0.08 * span, everywhere[-1] + 0.08 * span)
        axes.xaxis.set_major_locator(MaxNLocator(5, integer=isinstance(span, int)))
        axes.grid(axis="y")

    def add_legend(self, figure: Figure) -> None:
        if self.along is not None and len(self.series) > 1:
            widest = 0.5 + 0.06 * max(map(len, self.labels))  # inches
            columns = max(1, int(figure.get_figwidth() / widest))
            handles = [Line2D([], [], **look) for look in self.looks]
            figure.legend(handles, self.labels, loc="outside upper center", ncols=columns)
            figure.set_figheight(figure.get_figheight() + 0.17 * -(-len(handles) // columns))


def draw(layout: Layout, folder: Path, cores: int | None) -> list[Path]:
    """Write ``overview`` with every panel, then each panel by itself."""
    folder.mkdir(exist_ok=True)
    saved = workers.each(partial(_save, layout, folder), [None, *PANELS], cores)
    return [path for paths in saved for path in paths]


def _save(layout: Layout, folder: Path, panel: Panel | None) -> list[Path]:
    paths = [folder / f"{panel.file if panel else 'overview'}.{format}" for format in FORMATS]
    with matplotlib.rc_context(STYLE):
        figure = _single(layout, panel) if panel else _overview(layout)
        for path, metadata in zip(paths, FORMATS.values(), strict=True):
            figure.savefig(path, metadata=metadata)
            figure.set_layout_engine(None)  # laid out once, for every format
    return paths


def _overview(layout: Layout) -> Figure:
    figure = Figure(figsize=(PAGE_INCHES, 2 * layout.inches + 0.2), layout="constrained")
    grid = figure.subplots(2, 3, sharey=layout.along is None)
    for axes, panel, letter in zip(grid.flat, PANELS, "abcdef", strict=True):
        layout.plot(axes, panel, f"({letter}) {panel.title}")
    layout.add_legend(figure)
    caption = (
        f"Means over {layout.seeds} seeds, with {CONFIDENCE:.0%} bootstrap intervals. "
        "n: runs that gave a value, where not all did. Dotted gray: the safe limit."
    )
    figure.supxlabel(caption, **NOTE)
    return figure


def _single(layout: Layout, panel: Panel) -> Figure:
    figure = Figure(figsize=(COLUMN_INCHES, layout.inches + 0.2), layout="constrained")
    layout.plot(figure.subplots(), panel, panel.title)
    layout.add_legend(figure)
    return figure


def _labels(names: list[str]) -> list[str]:
    """Labels that leave room for the plot. A plug-in goes by its class, if that is unambiguous."""
    bare = [re.sub(r"[^,\s][^,]*\.py:", "", name) for name in names]
    chosen = bare if len(set(bare)) == len(names) else names
    return [label if len(label) <= 40 else f"{label[:18]}...{label[-19:]}" for label in chosen]


def _whiskers(rows: list[Row], panel: Panel) -> list[list[float]]:
    def reach(row: Row, end: str) -> float:
        bound = row[f"{panel.column}_{end}"]
        return 0.0 if bound is None else float(abs(bound - row[panel.column]))

    return [[reach(row, end) for row in rows] for end in ("low", "high")]


def _mark_count(axes: Axes, row: Row, panel: Panel, point: tuple[float, float]) -> None:
    """A mean over only the runs that went well would flatter, so it says how many those were."""
    if 0 < (count := row[f"{panel.column}_runs"]) < row["runs"]:
        axes.annotate(f"n={count}", point, (2, 3), textcoords="offset points", **NOTE)


def _from_zero(limits: tuple[float, float]) -> tuple[float, float]:
    low, high = limits
    top = 1.0 if low == -high else 1.05 * high  # Matplotlib centers an axis on all zeros
    return -0.04 * top, top
