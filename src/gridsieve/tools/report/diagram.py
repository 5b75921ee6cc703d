"""An island's buses on a circle, with its lines and its links.

Each link is drawn in two halves. The half at a node shows what the other end holds of that
node, so an isolated node is surrounded by red. An element that changes lists its state in each
column, for the page's slider. It is drawn as it was at the end.
"""

import cmath
import math
from collections.abc import Iterator

from markupsafe import Markup

from gridsieve.judge.terms import VERDICT_NAMES, Array
from gridsieve.scenario.model import Island
from gridsieve.tools.report import svg
from gridsieve.tools.report.svg import Key
from gridsieve.tools.report.thinning import CAUSES, Thinned

# The states that a letter stands for: "a" is the first.
LINK_STATES = [VERDICT_NAMES.get(bit, "unheard") for bit in range(max(VERDICT_NAMES) + 1)]
NODE_STATES = [cause or "fine" for cause in CAUSES]

_SIZE = 400
_MOST_LABELS = 64


class Circle:
    """Where each bus lies. They follow a walk along the lines, so a ring comes out as one."""

    def __init__(self, island: Island, centre: complex, radius: float) -> None:
        wired: dict[str, list[str]] = {bus.name: [] for bus in island.buses}
        for line in island.lines:
            wired[line.start].append(line.end)
            wired[line.end].append(line.start)
        self.place: dict[str, int] = {}
        waiting = list(reversed(wired))
        while waiting:
            if (bus := waiting.pop()) not in self.place:
                self.place[bus] = len(self.place)
                waiting += reversed(wired[bus])
        self._centre, self._radius = centre, radius

    def direction(self, bus: str) -> complex:
        return cmath.rect(1, math.tau * (self.place[bus] / len(self.place) - 0.25))

    def at(self, bus: str, further: float = 0.0) -> complex:
        return self._centre + (self._radius + further) * self.direction(bus)

    def bend(self, a: str, b: str) -> complex:
        """The control point of the curve between two buses."""
        return self._centre + ((self.at(a) + self.at(b)) / 2 - self._centre) * (
            0.95 - 0.25 * abs(self.direction(a) - self.direction(b))
        ) * (0.8 if len(self.place) > 2 else 1)

    def line(self, a: str, b: str) -> str:
        step = (self.place[b] - self.place[a]) % len(self.place)
        if step in (1, len(self.place) - 1):
            arc = f"A{self._radius} {self._radius} 0 0 {int(step == 1)} "
            return f"M{_xy(self.at(a))}{arc}{_xy(self.at(b))}"
        return f"M{_xy(self.at(a))}Q{_xy(self.bend(a, b))} {_xy(self.at(b))}"

    def half(self, near: str, far: str) -> str:
        start, bend = self.at(near), self.bend(near, far)
        middle = (start + 2 * bend + self.at(far)) / 4
        return f"M{_xy(start)}Q{_xy((start + bend) / 2)} {_xy(middle)}"


def _xy(point: complex) -> str:
    return f"{point.real:.1f} {point.imag:.1f}"


def draw(island: Island, thinned: Thinned) -> Markup:
    graph = thinned.graph
    longest = max(len(svg.shorten(bus.name, 10)) for bus in island.buses)
    radius = _SIZE / 2 - 26 - 6 * (longest if len(island.buses) <= _MOST_LABELS else 0)
    circle = Circle(island, complex(_SIZE / 2, _SIZE / 2), radius)
    buses = [bus.name for bus in island.converters]
    dot = max(min(8.0, 2.3 * radius / len(island.buses)), 1.5)
    wires = "".join(circle.line(line.start, line.end) for line in island.lines)
    parts = [svg.tag("path", d=wires, style_="wire")]
    halves = (
        svg.tag(
            "path",
            d=circle.half(buses[graph.subject[edge]], buses[graph.observer[edge]]),
            **_states("link-half s", thinned.held[:, edge], LINK_STATES),
        )
        for edge in thinned.held.max(axis=0).argsort(kind="stable")  # the troubled ones on top
    )
    # Among many links, the trusted ones fade; the styles keep the others solid.
    parts.append(svg.tag("g", *halves, stroke_opacity=f"{min(150 / (graph.edges + 1), 1):.3f}"))
    for bus in island.buses:
        at, title = circle.at(bus.name), svg.tag("title", f"{island.name}/{bus.name}")
        states = {"style_": "passive"}
        if bus.rating_kw is not None:
            cause = thinned.cause[:, graph.index[f"{island.name}/{bus.name}"]]
            states = _states("node", cause, NODE_STATES)
        size = dot if bus.rating_kw is not None else dot / 2
        parts.append(svg.tag("circle", title, cx=at.real, cy=at.imag, r=size, **states))
    if len(island.buses) <= _MOST_LABELS:
        parts += _labels(circle, dot)
    return svg.figure(f"{island.name}: links and lines", _SIZE, _SIZE + 56, *parts, *_legends())


def _states(style: str, codes: Array, names: list[str]) -> dict[str, str]:
    attributes = {"style_": f"{style} {names[codes[-1]]}"}
    if codes.min() < codes.max():
        attributes["data_states"] = (codes + ord("a")).tobytes().decode()
    return attributes


def _labels(circle: Circle, dot: float) -> Iterator[Markup]:
    crowded = len(circle.place) > 24
    for bus in circle.place:
        way, at = circle.direction(bus), circle.at(bus, dot + 6)
        side = "end" if way.real < -0.01 else None
        turn = None
        if crowded:
            angle = math.degrees(cmath.phase(-way if side else way))
            turn = f"rotate({angle:.1f} {_xy(at)})"
        elif abs(way.real) < 0.2:
            side, at = "mid", at + 4j * way.imag
        words = svg.shorten(bus, 10)
        yield svg.tag("text", words, x=at.real, y=at.imag + 4, style_=side, transform=turn)


def _legends() -> Iterator[Markup]:
    rows = (
        [Key(f"f {name}", name) for name in VERDICT_NAMES.values()],
        [
            Key("node hijack", "malware"),
            Key("node sensor", "broken sensor"),
            Key("node crash", "down or paused"),
        ],
        [Key("node link", "bad link or disk"), Key("f wired", "power line")],
    )
    for row, keys in enumerate(rows):
        yield from svg.legend(keys, 12, _SIZE + 12 + 18 * row)


def thumbnail(island: Island, marks: dict[str, str]) -> Markup:
    """The links alone, small. ``marks`` gives the state of each bus that is to stand out."""
    circle = Circle(island, 26 + 26j, 21)
    ends = ((circle.at(a), circle.at(b)) for a, b in island.links[:96])
    mesh = "".join(f"M{a.real:.0f} {a.imag:.0f}L{b.real:.0f} {b.imag:.0f}" for a, b in ends)
    dots = (
        svg.tag(
            "circle", cx=circle.at(bus).real, cy=circle.at(bus).imag, r=4, style_=f"node {mark}"
        )
        for bus, mark in marks.items()
    )
    ring = svg.tag("circle", cx=26, cy=26, r=21, style_="mesh")
    return svg.tag(
        "svg",
        ring,
        svg.tag("path", d=mesh, style_="mesh"),
        *dots,
        viewBox="0 0 52 52",
        aria_hidden="true",
    )
