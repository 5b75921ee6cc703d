"""A sweep's figures, sized for one or two columns of a paper.

The first varied key with numbers for values goes along the x axis, and the other keys make a line
each. Without such a key, each variant gets a row. Shapes differ as well as colors, so that a
figure survives being printed in gray.
"""

import re
import textwrap
from collections.abc import Iterator
from itertools import cycle
from pathlib import Path
from typing import Final, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from gridsieve.judge.terms import VERDICTS
from gridsieve.tools.charts import FORMATS, Figure, Spec, can_save, pages
from gridsieve.tools.charts.figure import INK, PALETTE, SOFT, styled
from gridsieve.tools.grammar import counted
from gridsieve.tools.sweep.curves import BY_VERDICT, Row
from gridsieve.tools.sweep.detection import CAUSES
from gridsieve.tools.sweep.intervals import CONFIDENCE, ENDS

PAGE: Final = "index.html"

_WIDTH: Final = 280
_MOST_DRAWN: Final = 25  # variants with a curve or a matrix of their own
_RAREST: Final = 1e-6  # the false positive rate that is drawn for none
_LIARS: Final = ("liars", "no liar")
_ATTACKS: Final = ("attacks", "no attack")
_STEPS: Final = ("unsettled", "no step to measure")
_EACH: Final = {"field": "series"}  # has a line of its own, though some share a color


class Panel(NamedTuple):
    file: str
    column: str
    title: str
    unit: str
    absent: str = ""  # why a variant with a verdict may have no value,
    # unless it has nothing to measure: then this column is 0, and these are the words
    needs: tuple[str, str] = ("", "")


PANELS: Final = (
    Panel("alarm", "detection_s", "Time to an alarm", "seconds", "none detected", _ATTACKS),
    Panel("undetected", "undetected", "Attacks with no alarm", "per run"),
    Panel("isolation", "isolation_s", "Isolation time", "seconds", "none isolated", _LIARS),
    Panel("uncaught", "uncaught", "Liars not isolated", "per run"),
    Panel("false-isolations", "false_isolations", "False isolations", "per run"),
    Panel("false-alarms", "false_alarms", "False alarms", "per run"),
    Panel("settling", "settling_s", "Settling time", "seconds", "no step settled", _STEPS),
    Panel("judged", "judged_range", "Inside the assumptions", "share of rounds"),
    Panel("voltage", "voltage_deviation_v", "Worst voltage error", "volts"),
    Panel("share", "share_max", "Peak current", "per unit of rating"),
    Panel("unsafe", "unsafe_s", "Time outside the limits", "seconds, summed over islands"),
)


class Arrangement:
    """How the variants are named, and arranged in a panel."""

    def __init__(self, means: pa.Table, keys: list[str], name: str) -> None:
        self._table, self._keys, self.name = means, keys, name
        self._numeric = [key for key in keys if not pa.types.is_string(means[key].type)]
        self.along = next((key for key in self._numeric if len(means[key].unique()) > 1), None)
        self.means = means.to_pylist()
        words = {row[key] for row in self.means for key in keys if key not in self._numeric}
        # A plug-in goes by its class, if that is unambiguous.
        self._short = {word: re.sub(r"^.*\.py:", "", word) for word in words}
        if len(set(self._short.values())) < len(words):
            self._short = {}
        self.drawn = [self.label(row) for row in self.means[:_MOST_DRAWN]]

    def label(self, row: Row, without: str | None = None) -> str:
        return self._words(row, [key for key in self._keys if key != without]) or self.name

    def _words(self, row: Row, keys: list[str]) -> str:
        return ", ".join(
            f"{key.rpartition('.')[2]} = {row[key]}"
            if key in self._numeric
            else str(self._short.get(row[key], row[key]))
            for key in keys
        )

    def looks(self, row: Row) -> Row:
        """A variant's color and shape. With several keys, the first has the color to itself."""
        keys = [key for key in self._keys if key != self.along]
        if len(keys) < 2:
            return {}
        return {"hue": self._words(row, keys[:1]), "form": self._words(row, keys[1:])}

    def notes(self) -> Iterator[str]:
        """What the figures do not show."""
        for row in (row for row in self.means if row["held"] < row["runs"]):
            yield (
                f"{self.label(row)}: of {counted(row['runs'], 'run')}, {row['broken']} broke a "
                f"promise, and {row['inconclusive']} gave no verdict and no figures."
            )
        if len(self.drawn) < len(self.means):
            yield (
                f"Only {len(self.drawn)} of the {len(self.means)} combinations have curves and "
                "matrices here. The tables have all."
            )

    def parts(self, roc: pa.Table) -> Iterator[tuple["Arrangement", pa.Table]]:
        """If several keys give more lines than colors: the sweep at each value of the last key."""
        if self.along or len(self._keys) < 2 or len(self.means) <= len(PALETTE):
            return
        *others, last = self._keys
        for value in self._table[last].unique().to_pylist()[:_MOST_DRAWN]:
            chosen = pc.field(last) == value
            yield (
                Arrangement(self._table.filter(chosen), others, f"{last} = {value}"),
                roc.filter(chosen),
            )

    def points(self, **columns: str) -> list[Row]:
        """A row for each variant, with these columns of the means and their intervals."""
        return [
            {
                "series": self.label(row, self.along),
                "along": row[self.along] if self.along else 0,
                "variant": self.label(row),
                **self.looks(row),
                **{to + end: row[name + end] for to, name in columns.items() for end in ENDS},
            }
            for row in self.means
        ]


def build(layout: Arrangement, roc: pa.Table, confusion: pa.Table) -> dict[str, Figure]:
    panels = {panel.file: _panel(layout, panel) for panel in PANELS}
    caption = (
        f"Means over {counted(layout.means[0]['runs'], 'seed')}, with {CONFIDENCE:.0%} "
        "intervals. n: runs that gave a value, where not all did."
    )
    specs = {
        "overview": {
            "title": {"text": caption, "orient": "bottom", "fontWeight": "normal", "color": SOFT},
            "concat": [panel | {"width": 200} for panel in panels.values()],
            "columns": 3,
        },
        "delay": _delay(layout),
        **_curves(layout, roc),
        **{
            f"roc-{number}": _curves(part, rows)["roc"] | {"title": f"ROC curve, {part.name}"}
            for number, (part, rows) in enumerate(layout.parts(roc), 1)
        },
        "confusion": _confusion(layout, confusion),
        **panels,
    }
    return {name: Figure(styled(spec)) for name, spec in specs.items()}


def save(figures: dict[str, Figure], folder: Path, sweep: Arrangement) -> list[Path]:
    """Write a page with all of them and, where vl-convert is installed, each in every format."""
    folder.mkdir(exist_ok=True)
    alone = {panel.file for panel in PANELS}  # the overview has these
    packed = {name: pages.pack(one.spec) for name, one in figures.items() if name not in alone}
    page = pages.render(
        "charts/gallery.html",
        title=sweep.name,
        subtitle="Sweep",
        figures=packed,
        notes=list(sweep.notes()),
    )
    (folder / PAGE).write_bytes(page)
    files = [
        figure.save(folder / f"{name}.{format}")
        for name, figure in figures.items()
        for format in (FORMATS if can_save() else ())
    ]
    return [*files, folder / PAGE]


def _amount(field: str, title: str | None, **more: object) -> Spec:
    return {"field": field, "type": "quantitative", "title": title, **more}


def _series(rows: list[Row], legend: bool = True) -> Spec:
    """Color and shape, in the order of the rows."""
    color, shape = ("hue", "form") if rows and "hue" in rows[0] else ("series", "series")
    return {"color": _look(rows, color, legend), "shape": _look(rows, shape, legend)}


def _look(rows: list[Row], field: str, legend: bool) -> Spec:
    names = list(dict.fromkeys(row[field] for row in rows))
    columns = max(50 // (max(map(len, names), default=0) + 4), 1)
    key = {"orient": "bottom", "columns": columns, "labelLimit": _WIDTH, "symbolOpacity": 1}
    return {"field": field, "scale": {"domain": names}, "legend": key if legend and names else None}


def _from_zero(rows: list[Row], field: str) -> Spec:
    top = max((row[f"{field}_high"] or row[field] or 0 for row in rows), default=0) or 1
    scale = {"domain": [-0.04 * top, 1.1 * top], "nice": False}
    return {"scale": scale, "axis": {"tickCount": 4, "format": ".6~g"}}


def _why_absent(mean: Row, otherwise: str, needs: tuple[str, str]) -> str:
    column, words = needs
    if not mean["liars_runs"]:
        return "no verdict"
    return words if column and not mean[column] else otherwise or "nothing to measure"


def _title(text: str, absent: list[tuple[str, str]]) -> Spec:
    """Whoever has no point is named under the title, after the reason."""
    lines = []
    for reason in dict.fromkeys(reason for reason, _ in absent):
        names = dict.fromkeys(name for why, name in absent if why == reason)
        lines += textwrap.wrap(f"{reason}: {'; '.join(names)}", 44, max_lines=3)
    note = {"subtitle": lines, "subtitleFontSize": 9, "subtitleColor": SOFT}
    return {"text": text} | (note if lines else {})


def _whisker(channel: str, color: Spec) -> Spec:
    ends = {channel: {"field": f"{channel}_low"}, f"{channel}2": {"field": f"{channel}_high"}}
    return {"mark": "rule", "encoding": ends | {"color": color}}


def _dots(series: Spec) -> Spec:
    mark = {"type": "point", "filled": True, "size": 55, "opacity": 1}
    return {"mark": mark | {"tooltip": {"content": "data"}}, "encoding": series}


def _panel(layout: Arrangement, panel: Panel) -> Spec:
    value = "y" if layout.along else "x"
    rows = layout.points(**{value: panel.column})
    for row, mean in zip(rows, layout.means, strict=True):
        # A mean over only the runs that went well would flatter, so it says how many those were.
        count = mean[f"{panel.column}_runs"]
        row["note"] = f"n={count}" if 0 < count < mean["runs"] else ""
        row["absent"] = "" if count else _why_absent(mean, panel.absent, panel.needs)
    names = list(dict.fromkeys(row["series"] for row in rows))
    series = _series(rows, legend=bool(layout.along) and len(names) > 1)
    amount = _amount(value, panel.unit, **_from_zero(rows, value))
    note = {"type": "text", "align": "left", "fontSize": 9, "color": SOFT}
    ends = zip(ENDS, (panel.unit, "from", "to"), strict=True)
    told = [{"field": "variant"}, *(_amount(value + end, words) for end, words in ends)]
    layers = [
        _whisker(value, series["color"]),
        _dots(series | {"tooltip": told}),
        {"mark": note | {"dx": 5, "dy": -7}, "encoding": {"text": {"field": "note"}}},
    ]
    title = _title(panel.title, [])
    if layout.along:
        low, high = (end(row["along"] for row in rows) for end in (min, max))
        nudge = (high - low) * min(0.02, 0.1 / len(names))  # so that equal points stay visible
        for row in rows:
            row["x"] = row["along"] + nudge * (names.index(row["series"]) - (len(names) - 1) / 2)
        scale = {"domain": [low - (high - low) / 12, high + (high - low) / 12], "nice": False}
        axis = {"grid": False, "tickCount": 4, "format": ".6~g"}
        across = _amount("x", layout.along, scale=scale | {"zero": False}, axis=axis)
        encoding = {"x": across, "y": amount}
        line = {"type": "line", "strokeWidth": 1.3}
        layers.insert(0, {"mark": line, "encoding": {"color": series["color"], "detail": _EACH}})
        valued = {row["series"] for row in rows if not row["absent"]}
        lacking = [(row["absent"], row["series"]) for row in rows if row["series"] not in valued]
        title = _title(panel.title, lacking)
    else:
        down = {"field": "series", "scale": {"domain": names}, "title": None}
        encoding = {"x": amount, "y": down}
        absent = {"x": {"value": 8}, "text": {"field": "absent"}}
        layers.append({"mark": note, "encoding": absent})
    return {
        "title": title,
        "data": {"values": rows},
        "width": _WIDTH,
        "height": 150 if layout.along else 22 * len(names),
        "encoding": encoding,
        "layer": layers,
    }


def _delay(layout: Arrangement) -> Spec:
    rows = layout.points(x="false_alarms", y="detection_s")
    for row, mean in zip(rows, layout.means, strict=True):
        missed = mean["undetected"] and f"{mean['undetected'] / mean['attacks']:.0%} missed"
        row["note"] = ", ".join(filter(None, [layout.along and f"{row['along']:g}", missed]))
    series = _series(rows)
    line = {"color": series["color"], "detail": _EACH, "order": {"field": "along"}}
    note = {"type": "text", "align": "left", "dx": 6, "dy": -7, "fontSize": 9, "color": SOFT}
    none = [
        (_why_absent(mean, "none detected", _ATTACKS), row["variant"])
        for row, mean in zip(rows, layout.means, strict=True)
        if row["y"] is None
    ]
    return {
        "title": _title("Detection delay against false alarms", none),
        "data": {"values": [row for row in rows if row["y"] is not None]},
        "width": _WIDTH,
        "height": 220,
        "encoding": {
            "x": _amount("x", "false alarms per run", **_from_zero(rows, "x")),
            "y": _amount("y", "seconds to the first alarm", **_from_zero(rows, "y")),
        },
        "layer": [
            {"mark": {"type": "line", "strokeWidth": 1}, "encoding": line},
            _whisker("x", series["color"]),
            _whisker("y", series["color"]),
            _dots(series),
            {"mark": note, "encoding": {"text": {"field": "note"}}},
        ],
    }


def _curves(layout: Arrangement, roc: pa.Table) -> dict[str, Spec]:
    """A score is a curve over its thresholds, and a policy's own verdicts are one point."""
    rows = [row for row in roc.to_pylist() if layout.label(row) in layout.drawn]
    lines = dict.fromkeys(layout.label(row, layout.along) for row in layout.means)
    palette = dict(zip(lines, cycle(PALETTE)))

    def curve(title: str, column: str, unit: str, across: Spec, up: Spec) -> Spec:
        points = [
            {
                "series": f"{layout.label(row)}: {row['score']}"
                + ("" if row["auc"] is None else f", AUC {row['auc']:.3f}"),
                "line": layout.label(row, layout.along),
                "place": place,
                "threshold": row["threshold"],
                "decided": row["score"] == BY_VERDICT and row["threshold"] is None,
                "detected": row["detected"],
                **{f"x{end}": row[f"false_positive_rate{end}"] for end in ENDS},
                **{f"y{end}": row[column + end] for end in ENDS},
            }
            for place, row in enumerate(rows)
            if row[column] is not None and row["false_positive_rate"] is not None
        ]
        # A color stands for one line of variants. Dashes tell those apart.
        series = _series(points)
        hues = [palette[line] for line in {one["series"]: one["line"] for one in points}.values()]
        color = series["color"] | {"scale": series["color"]["scale"] | {"range": hues or PALETTE}}
        along = {"color": color, "strokeDash": series["shape"], "order": {"field": "place"}}
        series["color"] = color
        band = {"y": {"field": "y_low"}, "y2": {"field": "y_high"}, "color": color}
        scored = {"transform": [{"filter": "!datum.decided"}]}
        decided = {"transform": [{"filter": "datum.decided"}]}
        return {
            "title": title,
            "data": {"values": points},
            "width": _WIDTH,
            "height": 220,
            "encoding": {
                "x": _amount("x", "false positive rate", **across),
                "y": _amount("y", unit, **up),
            },
            "layer": [
                scored | {"mark": {"type": "area", "opacity": 0.18}, "encoding": band},
                scored | {"mark": {"type": "line", "strokeWidth": 1.5}, "encoding": along},
                decided | _whisker("x", color),
                decided | _whisker("y", color),
                decided | _dots(series),
            ],
        }

    whole = {"scale": {"domain": [-0.03, 1.03], "nice": False}, "axis": {"tickCount": 5}}
    rare = {
        "scale": {"type": "symlog", "constant": _RAREST, "domain": [-_RAREST / 2, 1]},
        "axis": {
            "values": [0, *(10**-power for power in range(6))],
            "labelExpr": "datum.value % 1 ? format(datum.value, '.0e') : datum.value",
        },
    }
    longest = max((row["delay_rounds_high"] or row["delay_rounds"] or 0 for row in rows), default=0)
    waits = {
        "scale": {"type": "symlog", "domain": [-0.1, 1.3 * max(longest, 3)], "nice": False},
        "axis": {"values": [0, 1, 3, 10, 30, 100, 300, 1000, 10_000], "format": ".6~g"},
    }
    return {
        "roc": curve("ROC curve", "true_positive_rate", "true positive rate", whole, whole),
        "delay-by-threshold": curve(
            "Detection delay, by threshold", "delay_rounds", "rounds, if detected", rare, waits
        ),
    }


def _confusion(layout: Arrangement, confusion: pa.Table) -> Spec:
    rows = [
        {
            **{key: row[key] for key in ("cause", "verdict", "nodes", "fraction")},
            "variant": layout.label(row),
            "interval": f"{100 * row['fraction_low']:.0f} to {100 * row['fraction_high']:.0f}",
        }
        for row in confusion.to_pylist()
        if layout.label(row) in layout.drawn
    ]
    ink = {"condition": {"test": "datum.fraction > 0.5", "value": "#fff"}, "value": INK}
    shade = {"scale": {"domain": [0, 1], "range": ["#f7f9fc", "#0a5a96"]}, "legend": None}
    top = {"orient": "top", "labelAngle": 0, "ticks": False, "labelPadding": 4}
    return {
        "title": f"Worst verdict by cause: % of nodes, with {CONFIDENCE:.0%} intervals",
        "data": {"values": rows},
        "facet": {
            "field": "variant",
            "sort": layout.drawn,
            "header": {"title": None, "labelFontSize": 12, "labelColor": INK, "labelPadding": 4},
        },
        "columns": 3,
        "resolve": {"axis": {"x": "independent"}},
        "spec": {
            "width": {"step": 54},
            "height": {"step": 36},
            "encoding": {
                "x": {"field": "verdict", "sort": list(VERDICTS), "title": None, "axis": top},
                "y": {"field": "cause", "sort": CAUSES[::-1], "title": "cause"},
            },
            "layer": [
                {
                    "mark": {"type": "rect", "stroke": "#fff", "tooltip": {"content": "data"}},
                    "encoding": {"fill": _amount("fraction", None, **shade)},
                },
                {
                    "mark": {"type": "text", "dy": -5, "fontSize": 12, "fontWeight": "bold"},
                    "encoding": {"text": _amount("fraction", None, format=".0%"), "color": ink},
                },
                {
                    "mark": {"type": "text", "dy": 8, "fontSize": 9, "opacity": 0.8},
                    "encoding": {"text": {"field": "interval"}, "color": ink},
                },
            ],
        },
    }
