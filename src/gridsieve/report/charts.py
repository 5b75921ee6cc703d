"""The charts over time: estimates inside the honest range, and the grid against its limits."""

import math
from collections.abc import Iterator

import numpy as np
from markupsafe import Markup

from gridsieve.judge.terms import Array
from gridsieve.report import svg
from gridsieve.report.axis import LEFT, PLOT, WIDTH, Axis
from gridsieve.report.svg import Key
from gridsieve.report.thinning import HEALTH, LIMITS, Band, Thinned

_PANEL = 132
_HEAD = 30
_FINE = 2  # lines are drawn in whole numbers, this many to a pixel
_WILD = 1e6  # per unit; the scale goes no further
_TITLES = {
    "est_voltage": "Estimated mean voltage",
    "est_share": "Estimated share",
    "voltage": "True bus voltage",
    "share": "True share",
}


class Scale:
    """Per-unit values to heights in one panel. What is off the scale runs along its edge."""

    def __init__(self, values: list[Array], top: int) -> None:
        known = np.clip(np.concatenate([each.ravel() for each in values]), -_WILD, _WILD)
        known = known[~np.isnan(known)]
        low, high = (float(known.min()), float(known.max())) if len(known) else (0.0, 1.0)
        margin = max(0.08 * (high - low), 1e-4 * max(abs(high), 1.0))
        self.low, self.high, self.top = low - margin, high + margin, top

    def y(self, values: Array | float) -> Array:
        part = (self.high - np.clip(values, self.low, self.high)) / (self.high - self.low)
        return np.asarray(self.top + _PANEL * part)


def estimates(name: str, thinned: Thinned) -> Markup:
    keys = [
        Key("f range", "honest range"),
        Key("f healthy", "healthy"),
        Key("f broken", "broken sensor"),
        Key("f hijacked", "hijacked, as sent"),
        Key("f outside", "healthy but outside"),
    ]
    return _pair(f"{name}: estimates", thinned, ("est_voltage", "est_share"), keys)


def grid(name: str, thinned: Thinned) -> Markup:
    keys = [
        Key("f beyond", "beyond the limit"),
        Key("f healthy", "healthy"),
        Key("f broken", "broken sensor"),
        Key("f hijacked", "hijacked"),
        Key("f outside", "healthy but beyond"),
    ]
    return _pair(f"{name}: true voltages and shares", thinned, ("voltage", "share"), keys)


def _pair(title: str, thinned: Thinned, quantities: tuple[str, str], keys: list[Key]) -> Markup:
    axis = Axis(thinned.columns)
    parts = list(svg.legend(keys, LEFT + 235, _HEAD - 11))
    for place, quantity in enumerate(quantities):
        top = _HEAD + place * (_HEAD + _PANEL)
        parts += axis.rules(top, top + _PANEL, labelled=place == 1)
        parts += _panel(thinned, quantity, axis, top)
    return svg.figure(title, WIDTH, 2 * (_HEAD + _PANEL) + 22, *parts)


def _panel(thinned: Thinned, quantity: str, axis: Axis, top: int) -> Iterator[Markup]:
    bands = {health: thinned.bands[quantity, health] for health in HEALTH}
    if quantity in LIMITS:
        shown = [end for band in bands.values() for end in (band.low, band.high)]
        # A share of -1 matters only where a converter takes current in.
        scale = Scale([*shown, np.maximum(LIMITS[quantity], 0.0)], top)
        yield from _limits(LIMITS[quantity], scale)
    else:
        # A lie or a dead sensor must not flatten the range that the chart is about.
        honest = thinned.honest[quantity]
        scale = Scale([honest.low, honest.high, bands["healthy"].low, bands["healthy"].high], top)
        yield from _range(honest, axis, scale)

    marks = svg.ticks(scale.low, scale.high, 5)
    digits = max(0, -math.floor(math.log10(marks[1] - marks[0]) + 1e-9)) if len(marks) > 1 else 4
    heights = [float(scale.y(mark)) for mark in marks]
    yield svg.tag("path", d="".join(f"M{LEFT} {y:.1f}h{PLOT}" for y in heights), style_="rule")
    for mark, y in zip(marks, heights, strict=True):
        yield svg.text(f"{mark:.{digits}f}", LEFT - 7, y + 4, "end")
    yield svg.text(f"{_TITLES[quantity]}, per unit", LEFT, top - 11, "heading")
    yield svg.box(LEFT, top, PLOT, _PANEL, "frame")

    lines = (
        svg.tag("path", svg.tag("title", name), d=data, style_=f"s {health}")
        for health, band in bands.items()
        for name, data in zip(thinned.graph.names, _traces(band, axis, scale), strict=True)
        if data
    )
    yield svg.tag("g", *lines, transform=f"scale({1 / _FINE})", style_="traces", data_of=quantity)
    yield from axis.bars(thinned.outside[quantity], top - 5, 5, "f outside")


def _limits(limits: tuple[float, float], scale: Scale) -> Iterator[Markup]:
    for limit, edge in zip(limits, (scale.top + _PANEL, scale.top), strict=True):
        if scale.low < limit < scale.high:
            y = float(scale.y(limit))
            yield svg.box(LEFT, min(y, edge), PLOT, abs(y - edge), "f beyond")
            yield svg.tag("path", d=f"M{LEFT} {y:.1f}h{PLOT}", style_="limit")


def _range(band: Band, axis: Axis, scale: Scale) -> Iterator[Markup]:
    low, high = band.low[:, 0], band.high[:, 0]
    outline = ""
    for start, stop in svg.runs(~np.isnan(low)):
        x = np.repeat(axis.edges[start : stop + 1], 2)[1:-1]
        above, below = (np.repeat(scale.y(end[start:stop]), 2) for end in (high, low))
        outline += svg.polyline(_fine(np.r_[x, x[::-1]]), _fine(np.r_[above, below[::-1]])) + "z"
    yield svg.tag("path", d=outline, transform=f"scale({1 / _FINE})", style_="f range")


def _traces(band: Band, axis: Axis, scale: Scale) -> Iterator[str]:
    """Each series as one line that passes through both extremes of every column."""
    present = ~np.isnan(band.low)
    low, high = (_fine(scale.y(np.where(present, end, 0.0))) for end in (band.low, band.high))
    # Enter a column at the extreme that is nearer to the column before.
    falling = np.diff(low + high, axis=0, prepend=0) > 0
    ends = np.stack([np.where(falling, high, low), np.where(falling, low, high)], axis=1)
    x = np.repeat(_fine(axis.middles), 2)
    for series, there in enumerate(present.T):
        y = ends[:, :, series].ravel()
        spans = svg.runs(there) if there.any() else []
        yield "".join(svg.polyline(x[2 * a : 2 * b], y[2 * a : 2 * b]) for a, b in spans)


def _fine(pixels: Array) -> Array:
    return np.asarray(np.rint(pixels * _FINE), np.int64)
