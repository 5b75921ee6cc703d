"""An island's buses on a circle, with its lines and its links, in the round ``now``.

The half of a link at a node shows what the other end holds of that node, so an isolated node is
surrounded by red. The data ``held``, ``events`` and ``wiring`` say what lasts from ``round`` to
``until``.
"""

import cmath
import math
import unicodedata
from collections import Counter
from collections.abc import Mapping
from typing import Any, Final

import numpy as np

from gridsieve.scenario.kinds import KINDS
from gridsieve.scenario.model import Island
from gridsieve.tools.charts import Spec
from gridsieve.tools.charts.figure import INK, SOFT, styled
from gridsieve.tools.report.wiring import DEAD, OPEN

DOUBTS: Final = {
    "stale": "#8b95a7",
    "suspect": "#8657d1",
    "faulty": "#e88c0c",
    "hijacked": "#d92d3e",
}
CAUSES: Final = {  # the earlier one shows
    "malware": "#d92d3e",
    "broken sensor": "#f5a833",
    "down": "#44546a",
    "other fault": "#9cc5f2",
}

# What a link shows if its observer is down or hijacked, or the record of its verdicts is damaged.
UNKNOWN: Final = "unknown"

_TRUSTED: Final = "#7fb5a0"
_UNKNOWN: Final = "#dcdfe5"
_WIRE: Final = "#f0e3c8"
_SECTIONS: Final = ["#f3d9a0", "#c9def5", "#e3d0f2", "#cfe9c4"]
_DEAD: Final = "#8b95a7"
_SIZE: Final = 340
_MOST_LABELS: Final = 64
_LABEL_LETTERS: Final = 9


def cause(do: str) -> str:
    """How an event of this kind shows on its node."""
    kind = KINDS[do]
    if kind.compromises:
        return "malware" if kind.changes_honesty else "broken sensor"
    return "down" if kind.stops else "other fault" if kind.lasts else do


def labels(island: Island, room: int) -> dict[str, str]:
    """By full name, in the room of so many letters. The middle goes, so that names stay apart.

    Vega would cut a name's end off, and may do so inside a character.
    """

    def short(name: str, tail: int) -> str:
        wide = any(unicodedata.east_asian_width(letter) in "WF" for letter in name)
        most = (room + 1) // 2 + 1 if wide else room
        tail = min(tail, most - 1)
        return (
            name
            if len(name) <= most
            else f"{name[: most - 1 - tail]}\u2026{name[len(name) - tail :]}"
        )

    tails = sorted(range(room), key=lambda tail: abs(tail - room // 2))
    taken = {tail: Counter(short(name, tail) for name in island.names) for tail in tails}
    return {
        f"{island.name}/{name}": short(name, min(tails, key=lambda at: taken[at][short(name, at)]))
        for name in island.names
    }


def held(observer: str, subject: str, verdict: str) -> dict[str, Any]:
    return {"half": f"{observer} {subject}", "verdict": verdict}


def colors(field: str, by_value: Mapping[str, str], legend: Spec | None) -> Spec:
    scale = {"domain": list(by_value), "range": list(by_value.values())}
    return {"field": field, "type": "nominal", "scale": scale, "legend": legend}


class Circle:
    """Where each bus lies. They follow a walk along the lines, so a ring comes out as one."""

    def __init__(self, island: Island) -> None:
        wired: dict[str, list[str]] = {bus.name: [] for bus in island.buses}
        for line in island.lines:
            wired[line.start].append(line.end)
            wired[line.end].append(line.start)
        for meter in island.meters:  # each comes right after its bus
            wired[meter.bus].insert(0, meter.name)
        self.place: dict[str, int] = {}
        waiting = list(reversed(wired))
        while waiting:
            if (bus := waiting.pop()) not in self.place:
                self.place[bus] = len(self.place)
                waiting += reversed(wired.get(bus, []))
        self._parts = np.linspace(0, 1, 7 if len(island.links) < 500 else 2)

    def at(self, bus: str) -> complex:
        return cmath.rect(1, math.tau * (0.25 - self.place[bus] / len(self.place)))

    def chord(self, a: str, b: str, end: float = 1.0) -> dict[str, list[float]]:
        """A curve from one bus, that part of the way to another."""
        start, stop, t = self.at(a), self.at(b), self._parts * end
        bend = (start + stop) / 2 * (0.76 - 0.2 * abs(start - stop))
        return _xy((1 - t) ** 2 * start + 2 * t * (1 - t) * bend + t**2 * stop)

    def line(self, a: str, b: str) -> dict[str, list[float]]:
        step = (self.place[b] - self.place[a]) % len(self.place)
        if step not in (1, len(self.place) - 1):
            return self.chord(a, b)
        turn = math.tau / len(self.place) * (-1 if step == 1 else 1)
        parts = np.linspace(0, 1, 2 + 72 // len(self.place))
        return _xy(self.at(a) * np.exp(1j * turn * parts))


def _xy(points: Any) -> dict[str, list[float]]:
    return {"x": points.real.round(3).tolist(), "y": points.imag.round(3).tolist()}


def rows(island: Island) -> dict[str, list[dict[str, Any]]]:
    """The data that never change."""
    circle, crowded = Circle(island), len(island.points) > 24
    shown = labels(island, _LABEL_LETTERS)

    def full(bus: str) -> str:
        return f"{island.name}/{bus}"

    def bus_row(name: str, is_node: bool) -> dict[str, Any]:
        at = circle.at(name)
        left = at.real < -0.01
        return {
            "node": full(name),
            "label": shown[full(name)] if len(circle.place) <= _MOST_LABELS else "",
            "is_node": is_node,
            "x": round(at.real, 3),
            "y": round(at.imag, 3),
            "align": "center"
            if abs(at.real) < 0.2 and not crowded
            else "right"
            if left
            else "left",
            "angle": -math.degrees(cmath.phase(-at if left else at)) if crowded else 0,
        }

    wires = [(line.start, line.end) for line in island.lines]
    wires += [(meter.bus, meter.name) for meter in island.meters]
    return {
        "buses": [bus_row(bus.name, bus.rating_kw is not None) for bus in island.buses]
        + [bus_row(meter.name, True) for meter in island.meters],
        "wires": [circle.line(*ends) | {"half": number} for number, ends in enumerate(wires)],
        "halves": [
            circle.chord(subject, observer, 0.5)
            | {"half": f"{full(observer)} {full(subject)}"}
            | {"observer": full(observer), "node": full(subject)}
            for link in island.links
            for observer, subject in (link, link[::-1])
        ],
    }


def spec(island: Island, now: int) -> Spec:
    count = len(island.points)
    longest = min(max(map(len, island.names)), _LABEL_LETTERS) if count <= _MOST_LABELS else 0
    reach = _SIZE / (_SIZE - 44 - 11 * longest)
    dot = max(min(17, 700 / count), 3) ** 2
    lasts = {"filter": "datum.round <= now && now < datum.until"}
    path = {"flatten": ["x", "y"]}
    detail = {"detail": {"field": "half"}}
    key = {"orient": "bottom", "direction": "horizontal", "offset": 2, "columnPadding": 7}
    states = {"trusted": _TRUSTED} | DOUBTS | {UNKNOWN: _UNKNOWN}
    links = colors("verdict", states, key | {"symbolStrokeWidth": 3, "columns": 3})
    faint = min(150 / (2 * len(island.links) + 1), 1)

    def line(width: float | Spec, **more: object) -> Spec:
        return {"type": "line", "order": False, "strokeWidth": width, "strokeCap": "round", **more}

    def joined(key: str, data: str, *fields: str) -> Spec:
        return {"lookup": key, "from": {"data": {"name": data}, "key": key, "fields": fields}}

    node = {"type": "point", "stroke": "#44546a", "strokeWidth": 1.3, "opacity": 1}
    node |= {"size": {"expr": f"datum.is_node ? {dot} : {dot / 4}"}, "cursor": "pointer"}
    label = {"type": "text", "color": SOFT, "fontSize": 11}
    label |= {"align": {"expr": "datum.align"}, "angle": {"expr": "datum.angle"}}
    outward = 1 + (math.sqrt(dot) / 2 + 9) * 2 * reach / _SIZE
    is_open, tints = f"datum.state == '{OPEN}'", f"{_SECTIONS}[datum.state % {len(_SECTIONS)}]"
    ground = f"{is_open} ? '#fff' : datum.state == '{DEAD}' ? '{_DEAD}' : {tints}"
    layers = [
        {"data": {"name": "wires"}, "transform": [path], "mark": line(7, color=_WIRE)}
        | {"encoding": detail},
        {
            "data": {"name": "wiring"},
            "transform": [lasts, joined("half", "wires", "x", "y"), path],
            "mark": line(7, stroke={"expr": ground}),
            "encoding": detail | {"tooltip": {"field": "state", "title": "section"}},
        },
        {
            "data": {"name": "wiring"},
            "transform": [lasts, {"filter": is_open}, joined("half", "wires", "x", "y"), path],
            "mark": line(1.5, color=INK, strokeDash=[2, 5]),
            "encoding": detail,
        },
        {"data": {"name": "halves"}, "transform": [path], "encoding": detail}
        | {"mark": line(1.3, color=_TRUSTED, opacity=faint)},
        {
            "data": {"name": "held"},
            "transform": [lasts, joined("half", "halves", "x", "y", "observer", "node"), path],
            "mark": line({"expr": f"datum.verdict == '{UNKNOWN}' ? 2 : 3.4"}),
            "encoding": detail
            | {"color": links, "tooltip": [{"field": f} for f in ("observer", "node", "verdict")]},
        },
        {
            "data": {"name": "buses"},
            "transform": [{"filter": "datum.node == picked"}],
            "mark": {
                "type": "point",
                "stroke": INK,
                "size": (math.sqrt(dot) + 9) ** 2,
                "opacity": 1,
            },
        },
        {
            "data": {"name": "buses"},
            "mark": node | {"fill": {"expr": "datum.is_node ? '#fff' : '#b79a5e'"}},
            "encoding": {"tooltip": {"field": "node"}},
        },
        {
            "data": {"name": "events"},
            "transform": [
                lasts,
                {"calculate": f"indexof({list(CAUSES)[::-1]}, datum.cause)", "as": "rank"},
                {"filter": "datum.rank >= 0"},
                joined("node", "buses", "x", "y", "is_node"),
            ],
            "mark": node,
            "encoding": {
                "fill": colors("cause", CAUSES, key | {"symbolSize": 90}),
                "order": {"field": "rank"},
                "tooltip": [{"field": "node"}, {"field": "what", "title": "event"}],
            },
        },
        {
            "data": {"name": "buses"},
            "transform": [{"calculate": f"datum.{to} * {outward}", "as": to} for to in "xy"],
            "mark": label,
            "encoding": {"text": {"field": "label"}},
        },
    ]
    scale = {"domain": [-reach, reach], "nice": False}
    whole = styled({"width": _SIZE, "height": _SIZE, "view": {"stroke": None}, "layer": layers})
    legend = whole["config"]["legend"] | {
        "layout": {"bottom": {"direction": "vertical", "margin": 4}}
    }
    return whole | {
        "config": whole["config"] | {"legend": legend},
        "params": [{"name": "now", "value": now}, {"name": "picked", "value": ""}],
        "encoding": {
            to: {"field": to, "type": "quantitative", "scale": scale, "axis": None} for to in "xy"
        },
    }
