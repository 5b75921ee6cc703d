"""All that a page shows of one island. Islands are worked on side by side."""

from collections import defaultdict
from itertools import chain
from typing import Final, NamedTuple

from gridsieve.judge.case import Case
from gridsieve.judge.island import judge_island
from gridsieve.judge.verdict import Violation
from gridsieve.tools.archive import Change, IslandArchive
from gridsieve.tools.charts import Figure, pages
from gridsieve.tools.explain.audit import Audit, AuditedIsolation, as_false
from gridsieve.tools.report import ring
from gridsieve.tools.report.history import Timelines
from gridsieve.tools.report.traces import FIGURES, UNITS, Domains, Rows, Traces, island_clock, lanes
from gridsieve.tools.report.wiring import Reclosing

NAMES: Final = ("links", *FIGURES)
FINEST: Final = 8000  # points in a chart; more make zooming slow


class Accused(NamedTuple):
    node: str
    isolations: list[AuditedIsolation]
    orders: list[str]

    @property
    def slandered(self) -> bool:
        return all(isolation.hijacked_observer for isolation in self.isolations)


class Section(NamedTuple):
    packed: str  # the specs and their data, for page.js
    accused: list[Accused]
    problems: list[str]  # with the evidence
    violations: list[tuple[str, Violation]]  # the first of each promise that was asked for
    reclosings: list[Reclosing]


class Drawing:
    """The same island in one run, or in two that share their scales."""

    def __init__(self, runs: list[tuple[Case, IslandArchive]], most_points: int = FINEST) -> None:
        self._runs = runs
        histories = [Timelines(*run) for run in runs]
        self.reclosings = histories[0].reclosings
        self._domains = _union([history.domains() for history in histories])
        self._rows = [
            history.rows(self._domains, most_points) | ring.rows(case.island)
            for history, (case, _) in zip(histories, runs, strict=True)
        ]
        self._rounds = max(case.rounds for case, _ in runs)

    def figure(self, name: str, units: str) -> Figure:
        """One of the first run's figures, by itself."""
        spec = (
            ring.spec(self._runs[0][0].island, self._rounds - 1)
            if name == "links"
            else self._traces(0, units).spec(FIGURES[name], self._rounds)
        )
        used = str(spec)
        rows = {key: rows for key, rows in self._rows[0].items() if repr(key) in used}
        return Figure(spec | {"datasets": rows})

    def pack(self) -> str:
        sides = [
            {
                "volts": case.island.volts,
                "round_ms": archived.settings.round_ms,
                "clock": island_clock(case.island, archived.settings),
                "datasets": self._rows[side],
                "ring": ring.spec(case.island, self._rounds - 1),
                **{
                    units: self._traces(side, units).spec(chain(*FIGURES.values()), self._rounds)
                    for units in UNITS
                },
            }
            for side, (case, archived) in enumerate(self._runs)
        ]
        return pages.pack({"rounds": self._rounds, "sides": sides})

    def _traces(self, side: int, units: str) -> Traces:
        case, archived = self._runs[side]
        marked: Rows = [row for rows in self._rows for row in (*rows["events"], *rows["worst"])]
        return Traces(
            case.island, archived.settings, units, self._domains, lanes(case.island, marked)
        )


def build(job: tuple[Case, IslandArchive, int, list[str]]) -> Section:
    case, archived, most_points, promises = job
    findings = judge_island(case).findings if promises else {}
    firsts = [(name, first) for name in promises for first in findings[name].violations[:1]]
    drawing = Drawing([(case, archived)], most_points)
    return Section(drawing.pack(), *_evidence(archived), firsts, drawing.reclosings)


def _union(domains: list[Domains]) -> Domains:
    return {
        name: (min(own[name][0] for own in domains), max(own[name][1] for own in domains))
        for name in domains[0]
        if all(name in own for own in domains)
    }


def _evidence(archived: IslandArchive) -> tuple[list[Accused], list[str]]:
    rows: dict[str, list[Change]] = defaultdict(list)
    for row in archived.changes():
        rows[row.subject].append(row)
    audit = Audit(archived)
    accused, problems = [], []
    for subject, name in enumerate(archived.island.nodes):
        if name in rows:
            charges = audit.charges(subject, rows[name])
            false = set(map(as_false, charges.isolations))  # the verdict tells of those
            problems += [one for one in charges.problems if one not in false]
            if charges.isolations:
                accused.append(Accused(name, charges.isolations, list(charges.orders(name))))
    accused.sort(key=lambda each: (each.slandered, each.isolations[0].round or 0))
    return accused, list(dict.fromkeys(problems))
