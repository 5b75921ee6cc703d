"""The charts over time: estimates inside the honest range, and the grid against its limits."""

import math
from collections.abc import Iterator

import numpy as np
from markupsafe import Markup

from gridsieve.judge.promises.agreement import ESTIMATE_LIMIT
from gridsieve.judge.terms import Array
from gridsieve.tools.report import svg
from gridsieve.tools.report.axis import LEFT, PLOT, WIDTH, Axis
from gridsieve.tools.report.svg import Key
from gridsieve.tools.report.thinning import HEALTH, LIMITS, Band, Thinned

_PANEL = 132
_STRIP = 72
_HEAD = 30
_FINE = 2  # lines are drawn in whole numbers, this many to a pixel
_WILD = 1e6  # per unit; the scale goes no further
_TITLES = {
    "est_voltage": "Estimated mean voltage",
    "est_share": "Estimated share",
    "apart": "Widest gap between connected healthy nodes' estimates",
    "voltage": "True bus voltage",
    "share": "True share",
}


class Scale:
    """Values to heights in one panel. What is off the scale runs along its edge."""

    def __init__(self, values: list[Array], top: int, height: int) -> None:
        known = np.clip(np.concatenate([each.ravel() for each in values]), -_WILD, _WILD)
        known = known[~np.isnan(known)]
        low, high = (float(known.min()), float(known.max())) if len(known) else (0.0, 1.0)
        margin = max(0.08 * (high - low), 1e-4 * max(abs(high), 1.0))
        self.low, self.high = low - margin, high + margin
        self.top, self.height, self.bottom = top, height, top + height

    def y(self, values: Array | float) -> Array:
        part = (self.high - np.clip(values, self.low, self.high)) / (self.high - self.low)
        return np.asarray(self.top + self.height * part)

    def marks(self) -> dict[float, str]:
        ticks = svg.ticks(self.low, self.high, 6)
        digits = max(0, -math.floor(math.log10(ticks[1] - ticks[0]) + 1e-9))
        return {tick: f"{tick:.{digits}f}" for tick in ticks}


def estimates(name: str, thinned: Thinned) -> Markup:
    axis = Axis(thinned.columns)
    parts = _legend(Key("f range", "honest range"), "hijacked, as sent")
    top = _HEAD
    for quantity, honest in thinned.honest.items():
        # A lie or a dead sensor must not flatten the range that the chart is about.
        healthy = thinned.bands[quantity, "healthy"]
        scale = Scale([honest.low, honest.high, healthy.low, healthy.high], top, _PANEL)
        parts += _range(honest, axis, scale)
        parts += _frame(thinned, quantity, axis, scale, scale.marks())
        parts.append(_nodes(thinned, quantity, axis, scale))
        top += _PANEL + _HEAD
    parts += _agreement(thinned, axis, top)
    parts += axis.labels(top + _STRIP)
    return svg.figure(f"{name}: estimates", WIDTH, top + _STRIP + 22, *parts)


def grid(name: str, thinned: Thinned) -> Markup:
    axis = Axis(thinned.columns)
    parts = _legend(Key("f beyond", "past the limit"), "hijacked")
    bottom = 0
    for quantity, limits in LIMITS.items():
        bands = [thinned.bands[quantity, health] for health in HEALTH]
        shown = [end for band in bands for end in (band.low, band.high)]
        # A share of -1 matters only where a converter takes current in.
        scale = Scale([*shown, np.maximum(limits, 0.0)], bottom + _HEAD, _PANEL)
        parts += _limits(limits, scale)
        parts += _frame(thinned, quantity, axis, scale, scale.marks())
        parts.append(_nodes(thinned, quantity, axis, scale))
        bottom = scale.bottom
    parts += axis.labels(bottom)
    return svg.figure(f"{name}: true voltages and shares", WIDTH, bottom + 22, *parts)


def _legend(ground: Key, hijacked: str) -> list[Markup]:
    keys = [
        ground,
        Key("f healthy", "healthy"),
        Key("f broken", "broken sensor"),
        Key("f hijacked", hijacked),
        Key("f outside", "out of bounds"),
    ]
    return list(svg.legend(keys, LEFT + 235, _HEAD - 11))


def _agreement(thinned: Thinned, axis: Axis, top: int) -> Iterator[Markup]:
    """On a scale of powers of ten, since the limit is a hundredth of what a load step does."""
    band = Band(thinned.columns, 1)
    band.low, band.high = (
        np.log10(np.clip(end, 1e-4, _WILD)) for end in (thinned.apart.low, thinned.apart.high)
    )
    scale = Scale([band.high, np.array([-4.0, -1.0])], top, _STRIP)
    limit = math.log10(ESTIMATE_LIMIT)
    marks = {
        power: f"{10**power:g}" for power in svg.ticks(scale.low, scale.high, 4) if power % 1 == 0
    }
    yield from _frame(thinned, "apart", axis, scale, marks)
    yield svg.tag("path", d=f"M{LEFT} {scale.y(limit):.1f}h{PLOT}", style_="limit")
    yield svg.text(
        f"dashed: {ESTIMATE_LIMIT}, the limit in a quiet island", LEFT + PLOT, top - 11, "end"
    )
    line = svg.tag("path", d=next(_traces(band, axis, scale)), style_="s healthy alone")
    yield svg.tag("g", line, transform=f"scale({1 / _FINE})", style_="traces")


def _frame(
    thinned: Thinned, quantity: str, axis: Axis, scale: Scale, marks: dict[float, str]
) -> Iterator[Markup]:
    heights = {float(scale.y(mark)): words for mark, words in marks.items()}
    yield axis.rules(scale.top, scale.bottom)
    yield svg.tag("path", d="".join(f"M{LEFT} {y:.1f}h{PLOT}" for y in heights), style_="rule")
    yield from (svg.text(words, LEFT - 7, y + 4, "end") for y, words in heights.items())
    yield svg.text(f"{_TITLES[quantity]}, per unit", LEFT, scale.top - 11, "heading")
    yield svg.box(LEFT, scale.top, PLOT, scale.height, "frame")
    yield from axis.bars(thinned.outside[quantity], scale.top - 5, 5, "f outside")


def _nodes(thinned: Thinned, quantity: str, axis: Axis, scale: Scale) -> Markup:
    """The healthy nodes lie on top, so another colour shows where it departs from them."""
    lines = (
        svg.tag("path", svg.tag("title", name), d=data, style_=f"s {health}")
        for health in reversed(HEALTH)
        for name, data in zip(
            thinned.graph.names, _traces(thinned.bands[quantity, health], axis, scale), strict=True
        )
        if data
    )
    return svg.tag("g", *lines, transform=f"scale({1 / _FINE})", style_="traces", data_of=quantity)


def _limits(limits: tuple[float, float], scale: Scale) -> Iterator[Markup]:
    for limit, edge in zip(limits, (scale.bottom, scale.top), strict=True):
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
