"""The timeline: for each node, what was done to it above what its neighbors held of it."""

from collections.abc import Iterator

import numpy as np
from markupsafe import Markup

from gridsieve.judge.terms import STALE, TRUSTED, VERDICTS, Array
from gridsieve.runfolder.archive import Dossier, Hit
from gridsieve.tools.explain.audit import Isolation
from gridsieve.tools.report import svg
from gridsieve.tools.report.axis import LEFT, PLOT, WIDTH, Axis
from gridsieve.tools.report.svg import Key
from gridsieve.tools.report.thinning import CAUSES, Thinned

_TOP = 30
_LANE = 21
_SLIM = 10  # for a node that no event hit
_LETTER = 5.6
DOUBTS = {name: bit for name, bit in VERDICTS.items() if bit >= STALE}


def draw(dossier: Dossier, thinned: Thinned, isolations: list[Isolation]) -> Markup:
    graph, axis = thinned.graph, Axis(thinned.columns)
    held = graph.by_observer(np.maximum, thinned.held[:, graph.back], 0)
    keys = [Key("f cause", "event"), *(Key(f"f {name}", f"held {name}") for name in DOUBTS)]
    parts = [
        svg.text("Events and verdicts, by node", LEFT, _TOP - 11, "heading"),
        *svg.legend(keys, LEFT + 235, _TOP - 11),
        svg.tag("path", d=_arrow(LEFT + 752, _TOP - 11), style_="isolation"),
        svg.text("isolation", LEFT + 762, _TOP - 11),
    ]
    top = _TOP
    loads = np.zeros(thinned.columns.count, bool)
    steps = [hit.round for hits in dossier.hits.values() for hit in hits if hit.do == "load"]
    if steps:
        loads[np.minimum(thinned.columns.of(np.array(steps)), len(loads) - 1)] = True
        parts += [svg.text("load steps", LEFT - 7, top + 11, "end")]
        parts += axis.bars(loads, top + 2, 11, "f load")
        top += 15
    for node, name in enumerate(graph.names):
        hits = [hit for hit in dossier.hits.get(name, []) if hit.do != "load"]
        if not hits and held[:, node].max() <= TRUSTED:
            continue
        height = _LANE if hits else _SLIM + 3
        label = svg.shorten(name.partition("/")[2], 10)
        parts += [
            svg.tag("path", d=f"M{LEFT} {top}h{PLOT}", style_="rule"),
            svg.tag(
                "g", svg.tag("title", name), svg.text(label, LEFT - 7, top + height / 2 + 4, "end")
            ),
            *_events(hits, thinned.cause[:, node], axis, top),
        ]
        top += height
        for verdict, bit in DOUBTS.items():
            parts += axis.bars(held[:, node] == bit, top - 7, 6, f"f {verdict}")
        marks = {
            round(axis.at(each.round)): each
            for each in reversed(isolations)
            if each.subject == name and each.round is not None
        }
        parts += [
            svg.tag(
                "path",
                svg.tag("title", f"{name} isolated by {each.observer} in round {each.round}"),
                d=_arrow(x, top),
                style_="isolation",
            )
            for x, each in marks.items()
        ]
    if top == _TOP:
        parts.append(svg.text("No event, and no neighbor ever in doubt.", LEFT + 8, top + 15))
        top += _LANE
    rules = axis.rules(_TOP, top), *axis.labels(top)
    frame = svg.box(LEFT, _TOP, PLOT, top - _TOP, "frame")
    return svg.figure(f"{dossier.island.name}: timeline", WIDTH, top + 22, *rules, *parts, frame)


def _arrow(x: float, bottom: float) -> str:
    return f"M{x - 5} {bottom}h10l-5-9z"


def _events(hits: list[Hit], cause: Array, axis: Axis, top: int) -> Iterator[Markup]:
    for code in np.unique(cause[cause > 0]).tolist():
        yield from axis.bars(cause == code, top + 1, 12, f"f cause {CAUSES[code]}")
    free = 0.0  # labels never overlap; the list of events has them all
    for hit in hits:
        words = "reinstated" if hit.do == "reinstate" else svg.shorten(hit.what, 48)
        width = _LETTER * len(words) + 6
        x = min(axis.at(hit.round) + 4, LEFT + PLOT - width)
        if x >= free:
            yield svg.text(words, x, top + 10.5, "note")
            free = x + width
