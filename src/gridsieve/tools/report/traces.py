"""The charts of an island over time. They name their data, which history.py or a live run gives.

The parameter ``span`` is the stretch of rounds that they show, ``picked`` a node to stand out,
``lanes`` the rows of the timeline, ``labels`` their short names, and ``inks`` the lines' colors.
"""

from collections.abc import Iterable, Mapping
from typing import Any, Final, NamedTuple

from gridsieve.judge.promises.agreement import ESTIMATE_LIMIT
from gridsieve.scenario.clock import Clock, clock_of
from gridsieve.scenario.model import Island, Scenario
from gridsieve.tools.charts import Spec
from gridsieve.tools.charts.figure import INK, SOFT, styled
from gridsieve.tools.report.events import LOADS
from gridsieve.tools.report.ring import DOUBTS, colors, labels
from gridsieve.tools.report.thinning import Curve

Rows = list[dict[str, Any]]
Domains = Mapping[str, tuple[float, float]]  # per unit, by quantity

HEALTH: Final = {
    "healthy": "#1f63b8",
    "broken sensor": "#e88c0c",
    "hijacked": "#d92d3e",
    "no converter": "#8a7340",
}
UNITS: Final = ("real", "pu")
FIGURES: Final = {
    "timeline": ("timeline",),
    "grid": ("voltage", "share", "current", "charge"),
    "estimates": ("est_voltage", "est_share", "gap"),
}

_EVENTS: Final = {"malware": "#fbdadd", "broken sensor": "#fde9c6", "load": "#1f63b8"}
# In an island with no more nodes than this, each healthy one has a color and a name of its own.
_OWN_COLORS: Final = ("#1f63b8", "#009e73", "#8e4fbf", "#222222", "#56b4e9", "#8fae1b")
_LIMIT: Final = "#c92a3a"
_WIDTH: Final = 720
_LANE_LETTERS: Final = 7


class TracePanel(NamedTuple):
    title: str
    height: int
    data: str
    real_unit: str


_PANELS: Final = {
    "voltage": TracePanel("Bus voltage", 125, "voltage", "V"),
    "share": TracePanel("Share", 125, "share", "% of rating"),
    "current": TracePanel("Converter current", 85, "share", "A"),
    "charge": TracePanel("Charge of the batteries", 95, "charge", "% of capacity"),
    "est_voltage": TracePanel("Voltage estimate, as sent", 95, "est_voltage", "V"),
    "est_share": TracePanel("Share estimate, as sent", 95, "est_share", "% of rating"),
    "gap": TracePanel(
        "Widest gap between connected healthy nodes' estimates", 60, "gap", "per unit"
    ),
}


def rated_amperes(island: Island) -> list[float]:
    """By ``Island.points``; 0 where there is no converter."""
    rated = [(bus.rating_kw or 0) * 1000 / island.volts for bus in island.converters]
    return rated + [0.0] * (len(island.meters) + len(island.plain_buses))


def island_clock(island: Island, settings: Scenario) -> Clock | None:
    prefix = f"{island.name}/"
    own = (one for one in settings.series if any(node.startswith(prefix) for node in one.nodes))
    return clock_of(own, settings.round_ms)


def curve_rows(quantity: str, curves: Iterable[tuple[Curve, Spec]]) -> dict[str, Rows]:
    """A chart's data, given each curve with the fields that describe it."""
    found = list(curves)
    return {
        quantity: [curve.line | fields for curve, fields in found if curve.line],
        f"{quantity}_bands": [curve.band | fields for curve, fields in found if curve.band],
    }


def lanes(island: Island, marked: Rows) -> list[str]:
    """The timeline's rows: whatever has an event or a doubt, in the order of the buses."""
    named = {row["node"] for row in marked}
    buses = (f"{island.name}/{name}" for name in island.names)
    return [name for name in (LOADS, *buses) if name in named]


class Traces:
    def __init__(
        self,
        island: Island,
        settings: Scenario,
        units: str,
        domains: Domains,
        lanes: list[str],
    ) -> None:
        self._island, self._real, self._domains = island, units == "real", domains
        self._lanes = lanes
        named = island.nodes if island.size <= len(_OWN_COLORS) else []
        self._inks = dict(zip(named, _OWN_COLORS, strict=False))
        stores = [f"{island.name}/{bus.name}" for bus in island.buses if bus.capacity_kwh]
        named = stores if len(stores) <= len(_OWN_COLORS) else []
        self._batteries = {
            node: self._inks.get(node, color)
            for node, color in zip(named, _OWN_COLORS, strict=False)
        }
        self._clock = island_clock(island, settings) if self._real else None
        self._origin, self._tick = 0.0, settings.round_ms / 1000 if self._real else 1
        if self._clock:
            self._origin, self._tick = (1000 * seconds for seconds in self._clock)
        limits = settings.limits
        self._limits = {"voltage": limits.voltage, "share": (-limits.share, limits.share)}

    def spec(self, panels: Iterable[str], rounds: int) -> Spec:
        names = [name for name in panels if self._has(name)]
        charts = [self._timeline() if name == "timeline" else self._chart(name) for name in names]
        for chart in charts:
            chart["encoding"]["x"] = self._time_axis(titled=chart is charts[-1])
        values: Spec = {"span": [0, max(rounds - 1, 1)], "picked": ""}
        values |= {"origin": self._origin, "tick": self._tick}
        values["lanes"] = self._lanes
        values["labels"] = {LOADS: LOADS} | labels(self._island, _LANE_LETTERS)
        values["inks"] = HEALTH | self._inks
        values["battery_inks"] = HEALTH | self._batteries
        spec = styled({"vconcat": charts, "spacing": 8})
        return spec | {
            "params": [{"name": name, "value": value} for name, value in values.items()],
            "resolve": {"scale": dict.fromkeys(("color", "fill", "stroke"), "independent")},
            "config": spec["config"]
            | {"view": spec["config"]["view"] | {"continuousWidth": _WIDTH}}
            | {"axisY": {"minExtent": 46, "maxExtent": 46, "labelLimit": 42, "title": None}},
        }

    def _time_axis(self, titled: bool) -> Spec:
        domain = {"expr": "[origin + span[0] * tick, origin + span[1] * tick]"}
        title = "time of day" if self._clock else "seconds" if self._real else "round"
        axis: Spec = {"title": title if titled else None, "tickCount": 10, "labelFlush": True}
        scale: Spec = {"domain": domain, "nice": False}
        if self._clock:
            form = "datum.value % 1000 ? ':%S.%L' : datum.value % 60000 ? '%H:%M:%S' : '%H:%M'"
            axis |= {"labelExpr": f"utcFormat(datum.value, {form})", "labelSeparation": 4}
            scale["type"] = "utc"
        kind = "temporal" if self._clock else "quantitative"
        return {"field": "time", "type": kind, "scale": scale, "axis": axis}

    def _has(self, panel: str) -> bool:
        if panel == "current":
            return self._real
        return panel == "timeline" or panel in self._domains

    def _chart(self, name: str) -> Spec:
        panel = _PANELS[name]
        factor = self._island.volts if panel.real_unit == "V" else 100
        factor = factor if self._real and name != "gap" else 1
        factor = max(rated_amperes(self._island)) if name == "current" else factor
        scale = {
            "domain": [end * factor for end in self._domains[panel.data]],
            "nice": False,
            "zero": False,
        }
        y: Spec = {"field": "y", "type": "quantitative", "scale": scale, "axis": {"tickCount": 4}}
        if name == "gap":
            y["axis"] = {"tickMinStep": 1, "labelExpr": "format(pow(10, datum.value), '~g')"}
            layers = [*self._gap(), _marks(name)]
        elif name == "current":
            layers = _lines(panel.data, "datum.rated_a", self._inks)
        elif name == "charge":
            layers = _lines(name, str(factor), self._batteries, keyed=True)
        else:
            ground = _range(name, factor) if name.startswith("est") else self._beyond(name, factor)
            keyed = name.endswith("voltage")
            layers = [*ground, *_lines(name, str(factor), self._inks, keyed), _marks(name)]
        unit = panel.real_unit if self._real else "per unit"
        return {
            "title": _title(f"{panel.title}, {unit}", keyed=name.endswith(("voltage", "charge"))),
            "height": panel.height,
            "encoding": {},
            "layer": [_with_y(layer, y) for layer in [*_blanks(), *layers]],
        }

    def _beyond(self, name: str, factor: float) -> list[Spec]:
        """Each limit, and the ground past it. A share of -1 is on the scale only if it matters."""
        layers: list[Spec] = []
        for limit, edge in zip(self._limits[name], ("height", 0), strict=True):
            if limit >= 0 or self._domains[name][0] < limit:
                row = {"data": {"values": [{"y": limit * factor}]}}
                whole = {"x": {"value": 0}, "x2": {"value": "width"}}
                shade = {"mark": {"type": "rect", "color": "#fbe9e9"}}
                rule = {"mark": {"type": "rule", "color": _LIMIT, "strokeDash": [5, 4]}}
                layers += [
                    row | shade | {"encoding": whole | {"y2": {"value": edge}}},
                    row | rule | {"encoding": whole},
                ]
        return layers

    def _gap(self) -> list[Spec]:
        return [
            {
                "data": {"values": [{}]},
                "transform": [{"calculate": f"log({ESTIMATE_LIMIT}) / LN10", "as": "y"}],
                "mark": {"type": "rule", "color": _LIMIT, "strokeDash": [5, 4]},
                "encoding": {"x": {"value": 0}, "x2": {"value": "width"}},
            },
            {
                "data": {"name": "gap"},
                "transform": _points("1"),
                "mark": _line(color=HEALTH["healthy"]),
            },
            _bands("gap", "1", [], dict.fromkeys(("fill", "stroke"), HEALTH["healthy"])),
        ]

    def _timeline(self) -> Spec:
        """For each node, what was done to it, above the worst that its honest neighbors held."""
        lane = {
            "field": "node",
            "type": "nominal",
            "scale": {"domain": {"expr": "lanes"}},
            "axis": {
                "labelExpr": "labels[datum.value] || ''",
                "labelLimit": 0,
                "ticks": False,
                "labelPadding": 6,
                "labelOverlap": True,
            },
        }
        height = min(24 * len(self._lanes), 400) or 4
        each = f"{height} / max(length(lanes), 1)"

        def strip(part: float, offset: float) -> Spec:
            return {
                "height": {"expr": f"{part} * {each}"},
                "yOffset": {"expr": f"{offset} * {each}"},
            }

        bar = {"type": "bar", "clip": True}
        events = colors("cause", _EVENTS, None) | {"legend": None}
        words = {"type": "text", "align": "left", "dx": 4, "dy": -3, "fontSize": 10, "color": INK}
        room = "(min(datum.room, span[1]) - max(datum.round, span[0])) / (span[1] - span[0]) * 560"
        plain = {"test": f"indexof({list(_EVENTS)}, datum.cause) < 0", "value": "#dfe4ec"}
        layers = [
            _spans("events", bar | strip(0.56, -0.14))
            | {"encoding": _told("what") | {"fill": events | {"condition": plain}}},
            _spans("worst", bar | strip(0.26, 0.3))
            | {"encoding": _told("verdict") | {"color": colors("verdict", DOUBTS, _KEY)}},
            {
                "data": {"name": "events"},
                "transform": [
                    {"calculate": room, "as": "pixels"},
                    {"filter": f"datum.lasts > span[0] && datum.pixels > 30 && {each} > 15"},
                    {"calculate": "origin + max(datum.round, span[0]) * tick", "as": "time"},
                ],
                "mark": words | {"clip": True, "limit": {"expr": "datum.pixels"}},
                "encoding": {"text": {"field": "label"}},
            },
        ]
        return {
            "title": _title("Events and verdicts", keyed=True),
            "height": height,
            "encoding": {"y": lane},
            "layer": layers,
        }


_KEY: Final = {
    "orient": "none",
    "direction": "horizontal",
    "legendX": 215,
    "legendY": -18,
    "symbolOpacity": 1,
}


def _title(text: str, keyed: bool) -> Spec:
    """A key shares the title's line."""
    return {"text": text, "offset": -12} if keyed else {"text": text}


def _with_y(layer: Spec, y: Spec) -> Spec:
    return layer | {"encoding": {"y": y} | layer.get("encoding", {})}


def _told(field: str) -> Spec:
    fields = ["node", field, "round", "until"]
    return {"x2": {"field": "end"}, "tooltip": [{"field": name} for name in fields]}


def _points(factor: str, fields: tuple[str, ...] = ("value",)) -> list[Spec]:
    """A row of the data is a whole line."""
    scaled = zip(fields, ("y", "y2"), strict=False)
    return [
        {"flatten": ["round", *fields]},
        {"calculate": "origin + datum.round * tick", "as": "time"},
        *(
            {"calculate": f"isValid(datum.{name}) ? datum.{name} * {factor} : null", "as": to}
            for name, to in scaled
        ),
    ]


def _line(**more: object) -> Spec:
    plain = {"type": "line", "clip": True, "order": False, "strokeJoin": "round", "aria": False}
    return plain | {"strokeWidth": 1} | more


def _bands(data: str, factor: str, filters: list[Spec], look: Spec) -> Spec:
    """Where rounds are merged. Its edges are drawn too, so that a narrow one looks like a line."""
    plain = {"type": "area", "clip": True, "order": False, "strokeJoin": "round", "aria": False}
    return {
        "data": {"name": f"{data}_bands"},
        "transform": [*filters, *_points(factor, ("low", "high"))],
        "mark": plain | {"fillOpacity": 0.3, "strokeWidth": 0.7} | look,
        "encoding": {"y2": {"field": "y2"}, "detail": [{"field": "node"}, {"field": "health"}]},
    }


def _lines(data: str, factor: str, inks: dict[str, str], keyed: bool = False) -> list[Spec]:
    """Each node's line and band, and over them those of the node that is picked."""
    table = "battery_inks" if data == "charge" else "inks"
    picked = {"filter": "datum.node == picked"}
    has_its_own = f"datum.health == 'healthy' && {table}[datum.node]"
    ink = {"calculate": f"{has_its_own} ? datum.node : datum.health", "as": "ink"}
    shared = {health: HEALTH[health] for health in HEALTH if health != "healthy" or not inks}
    key = _KEY | {"labelExpr": "labels[datum.value] || datum.value"}
    color = colors("ink", inks | shared, key if keyed else None)
    encoding = {"detail": {"field": "node"}, "color": color}
    strength = {"condition": {"test": "datum.health == 'healthy'", "value": 0.9}, "value": 1.7}
    dimmed = {"expr": "picked ? 0.3 : 0.75"}
    paint = {part: {"expr": f"{table}[datum.ink]"} for part in ("fill", "stroke")}
    return [
        _bands(data, factor, [ink], paint | {"opacity": dimmed}),
        {
            "data": {"name": data},
            "transform": [ink, *_points(factor)],
            "mark": _line(opacity=dimmed),
            "encoding": encoding | {"strokeWidth": strength},
        },
        _bands(data, factor, [picked, ink], paint | {"strokeWidth": 1.5, "opacity": 1}),
        {
            "data": {"name": data},
            "transform": [picked, ink, *_points(factor)],
            "mark": _line(strokeWidth=2),
            "encoding": encoding,
        },
    ]


def _range(name: str, factor: float) -> list[Spec]:
    return [
        {
            "data": {"name": f"{name}_range"},
            "transform": _points(str(factor), ("low", "high")),
            "mark": {"type": "area", "color": "#d5eee2", "clip": True, "aria": False},
            "encoding": {"y2": {"field": "y2"}},
        }
    ]


def _spans(data: str, mark: Spec) -> Spec:
    """A span of one round stays two pixels wide."""
    end = "origin + max(datum.until, datum.round + (span[1] - span[0]) / 400) * tick"
    return {
        "data": {"name": data},
        "transform": [
            {"calculate": "origin + datum.round * tick", "as": "time"},
            {"calculate": end, "as": "end"},
        ],
        "mark": mark,
    }


def _marks(name: str) -> Spec:
    place = {"x2": {"field": "end"}, "y": {"value": 0}, "y2": {"value": 5}}
    mark = {"type": "rect", "color": "#7a0f2b", "clip": True}
    return _spans(f"{name}_outside", mark) | {"encoding": place}


def _blanks() -> list[Spec]:
    """Grey ground where there is nothing to draw, with the reason if it has room."""
    ground = _spans("blank", {"type": "rect", "color": "#eceff4", "clip": True})
    words = {"type": "text", "align": "left", "dx": 4, "fontSize": 10, "color": SOFT}
    seen = "(min(datum.until, span[1]) - max(datum.round, span[0])) / (span[1] - span[0])"
    return [
        ground
        | {"encoding": {"x2": {"field": "end"}, "y": {"value": 0}, "y2": {"value": "height"}}},
        {
            "data": {"name": "blank"},
            "transform": [
                {"filter": f"{seen} > 0.06"},
                {"calculate": "origin + max(datum.round, span[0]) * tick", "as": "time"},
            ],
            "mark": words,
            "encoding": {"y": {"value": 12}, "text": {"field": "label"}},
        },
    ]
