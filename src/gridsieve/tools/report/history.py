"""One island's records, read once in flat memory, as the rows that its figures draw."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any, Final

import numpy as np

from gridsieve.judge import chunks
from gridsieve.judge.case import Case
from gridsieve.judge.equipment import equipped
from gridsieve.judge.promises.agreement import ESTIMATE_LIMIT, above_lowest
from gridsieve.judge.promises.range import TOLERANCE, WINDOW, honest_range
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import HIJACKED, TRUSTED, VERDICT_NAMES, Array
from gridsieve.tools.archive import IslandArchive, SentValues
from gridsieve.tools.report import events, ring, wiring
from gridsieve.tools.report.thinning import Columns, Extremes, Spans
from gridsieve.tools.report.traces import HEALTH, Domains, Rows, curve_rows, rated_amperes

ESTIMATES: Final = ("est_voltage", "est_share")

_MOST_COLUMNS: Final = 4096
_MOST_CELLS: Final = 1 << 18  # columns times buses
_MOST_SPANS: Final = 2000
_MOST_WIRES: Final = 10_000  # spans of a line in one section
_STEPS: Final = 200  # a line is right to one such part of its chart's height
_WILD: Final = 1e6  # per unit; no scale goes further
_SMALLEST_GAP: Final = 1e-4
_BLANKS: Final = ("", "thinned", "no records")


class Timelines:
    def __init__(self, case: Case, archived: IslandArchive) -> None:
        setting = Setting(case)
        self._archived, self._graph = archived, setting.graph
        self._names = case.island.points
        limits = archived.settings.limits
        self._limits = {"voltage": limits.voltage, "share": (-limits.share, limits.share)}
        most = min(_MOST_COLUMNS, _MOST_CELLS // len(self._names))
        self._hits = events.happened(archived, case)
        self._columns = columns = Columns(case.rounds, most, events.turning_points(self._hits))
        self._values: dict[str, dict[str, Extremes]] = defaultdict(dict)  # by quantity and health
        self._honest = {quantity: Extremes(columns) for quantity in ESTIMATES}
        self._gap = Extremes(columns)  # in powers of ten
        # Where a limit or the honest range was passed; found before any thinning.
        self._outside = {
            quantity: Spans(_MOST_SPANS // 4) for quantity in (*self._limits, *ESTIMATES, "gap")
        }
        # The doubts of honest, running observers: on each link, and the worst of each node.
        self._held, self._worst = Spans(_MOST_SPANS), Spans(_MOST_SPANS)
        self._unknown = Spans(_MOST_SPANS)  # the links whose observer is down or hijacked
        self._blank = Spans(_MOST_SPANS // 4)  # by an index into `_BLANKS`
        self._wiring: Rows = []
        self._wired: list[dict[str, Any]] = []  # the last of those, which go on
        self.reclosings: list[wiring.Reclosing] = []
        sent_values = SentValues(archived)
        for chunk in chunks.read(setting, []):
            self._add(chunk, sent_values)

    def domains(self) -> Domains:
        """What each chart must span. A lie must not flatten the estimates that it is about."""
        shown: dict[str, Sequence[Extremes | Array]] = {
            quantity: [*self._values[quantity].values(), np.maximum(limits, 0.0)]
            for quantity, limits in self._limits.items()
        } | {
            quantity: [honest, self._values[quantity].get("healthy", honest)]
            for quantity, honest in self._honest.items()
        }
        shown["gap"] = [self._gap, np.log10([_SMALLEST_GAP, 0.1])]
        if any(bus.capacity_kwh for bus in self._archived.island.buses):
            shown["charge"] = [np.array([0.0, 1.0])]
        return {quantity: _domain(parts) for quantity, parts in shown.items()}

    def rows(self, domains: Domains, most_points: int) -> dict[str, Rows]:
        """By the names that the specs use. No chart gets more than about so many points."""
        rows: dict[str, Rows] = {}
        amperes = rated_amperes(self._archived.island)
        for quantity, domain in domains.items():
            tolerance = (domain[1] - domain[0]) / _STEPS
            curves = (
                (curve, {"node": self._names[at], "health": health, "rated_a": amperes[at]})
                for health in reversed(HEALTH)  # the healthy ones lie on top
                if (values := self._values[quantity].get(health))
                for curve in values.curves(domain, tolerance, most_points)
                for at in [curve.series]
            )
            rows |= curve_rows(quantity, curves)
            if quantity in self._honest:
                rows[f"{quantity}_range"] = [self._honest[quantity].outline(tolerance)]
            spans = self._outside.get(quantity, ())
            rows[f"{quantity}_outside"] = [{"round": at, "until": end} for *_, at, end in spans]
        gaps = self._gap.curves(domains["gap"], 0.05, most_points // 4)
        rows |= curve_rows("gap", ((curve, {}) for curve in gaps))
        rows["events"] = events.rows(self._hits, 0, self._columns.rounds)
        rows["blank"] = [
            {"round": at, "until": end, "label": _BLANKS[code]} for _, code, at, end in self._blank
        ]
        return rows | {"wiring": self._wiring} | self._verdicts()

    def _verdicts(self) -> dict[str, Rows]:
        graph, names = self._graph, self._names
        links = [(edge, ring.UNKNOWN, start, until) for edge, _, start, until in self._unknown]
        links += [(edge, VERDICT_NAMES[bit], at, until) for edge, bit, at, until in self._held]
        held = [
            ring.held(*graph.ends(edge), verdict) | {"round": start, "until": until}
            for edge, verdict, start, until in links
        ]
        lanes = [
            {"node": names[node], "verdict": VERDICT_NAMES[bit], "round": start, "until": until}
            for node, bit, start, until in self._worst
        ]
        return {"held": held, "worst": lanes}

    def _add(self, chunk: chunks.Chunk, sent_values: SentValues) -> None:
        new, start = chunk.new, chunk.start
        healthy, honest = chunk.healthy[new], chunk.honest[new]
        groups = dict(zip(HEALTH, (healthy, honest & ~healthy, ~honest), strict=False))
        ends, highest = np.stack(chunk.extremes("voltage")), self._limits["voltage"][1]
        voltage = list(wiring.without_dead(ends, chunk.switched_off, highest)[:, new])
        share, size = [ends[new] for ends in chunk.extremes("share")], self._graph.size
        self._take("voltage", start, [ends[:, :size] for ends in voltage], groups)
        carries = chunk.setting.grid.is_converter
        self._take("share", start, share, {k: v & carries for k, v in groups.items()})
        self._take("voltage", start, voltage, {"no converter": np.arange(len(self._names)) >= size})
        self._mark("voltage", start, _beyond(np.hstack(voltage), *self._limits["voltage"]))
        outside = _beyond(np.stack(share), *self._limits["share"]).any(axis=0)
        self._mark("share", start, honest & outside)
        if chunk.equipment:
            charge = chunk.equipment["soc"][new, :size]
            self._take("charge", start, [charge, charge], groups)
        thinned = chunk.setting.timeline.thinned[chunk.stretch[new]]
        blank = np.select([thinned, ~chunk.plant_present[new].any(axis=1)], [1, 2])
        self._blank.add(start, blank[:, None])

        sent = None if honest.all() else sent_values.sent(chunk)
        for quantity in ESTIMATES:
            low, high = (end[new] for end in _honest_range(chunk, quantity))
            values = getattr(chunk, quantity)[new] if sent is None else getattr(sent, quantity)
            self._honest[quantity].add(start, low, high)
            self._take(quantity, start, [values, values], groups)
            self._mark(
                quantity, start, healthy & _beyond(values, low - TOLERANCE, high + TOLERANCE)
            )
        above = np.fmax(*(above_lowest(chunk, getattr(chunk, name)) for name in ESTIMATES))
        gap = np.fmax.reduce(above[new], axis=1, keepdims=True)
        power = np.log10(np.clip(gap, _SMALLEST_GAP, _WILD))
        self._gap.add(start, power, power)
        if (apart := (gap > ESTIMATE_LIMIT) & chunk.quiet[new, None]).any():
            self._mark(
                "gap", start, apart & (gap > ESTIMATE_LIMIT + 2 * chunk.loads.stir[new, None])
            )
        if self._graph.edges:
            self._add_verdicts(chunk)
        if not chunk.stated.line_closed.all():
            self._add_wiring(chunk)

    def _add_wiring(self, chunk: chunks.Chunk) -> None:
        island, stated, end = self._archived.island, chunk.stated, self._columns.rounds
        state = np.hstack([stated.line_closed, chunk.sections.dead])
        changes = np.append(chunk.first == 0, (state[1:] != state[:-1]).any(axis=1))
        for row in np.flatnonzero(changes & (chunk.rounds >= chunk.start)).tolist():
            for wire in self._wired:
                wire["until"] = chunk.first + row
            span = {"round": chunk.first + row, "until": end}
            has_room = len(self._wiring) < _MOST_WIRES
            self._wired = [one | span for one in wiring.wires(island, stated, row) if has_room]
            self._wiring += self._wired
        now = equipped(stated, chunk.equipment) if chunk.equipment else stated
        last = end if chunk.stop >= end else chunk.stop - wiring.INRUSH_ROUNDS
        rounds = range(chunk.start - wiring.INRUSH_ROUNDS, last)
        self.reclosings += wiring.reclosings(
            island, chunk.first, now, chunk.bus_voltage, chunk.share, rounds
        )

    def _add_verdicts(self, chunk: chunks.Chunk) -> None:
        """An isolation is on disk, so it stands while its observer is down."""
        graph, held, honest = self._graph, chunk.held[chunk.new], chunk.honest[chunk.new]
        stands = (held == HIJACKED) & ~honest[:, graph.subject]
        known = honest[:, graph.observer] & (chunk.running[chunk.new][:, graph.observer] | stands)
        known &= self._archived.has_verdicts
        doubts = held * (known & (held > TRUSTED))
        self._unknown.add(chunk.start, ~known)
        self._held.add(chunk.start, doubts)
        self._worst.add(chunk.start, graph.by_observer(np.maximum, doubts[:, graph.back], 0))

    def _take(self, quantity: str, start: int, ends: list[Array], groups: dict[str, Array]) -> None:
        for health, members in groups.items():
            if members.any():
                own = ends if members.all() else [np.where(members, one, np.nan) for one in ends]
                extremes = self._values[quantity].setdefault(health, Extremes(self._columns))
                extremes.add(start, *own)

    def _mark(self, quantity: str, start: int, outside: Array) -> None:
        anywhere = np.asarray(outside.any(axis=1, keepdims=True))
        self._outside[quantity].add(start, anywhere)


def _honest_range(chunk: chunks.Chunk, estimate: str) -> tuple[Array, Array]:
    sensed, healthy = getattr(chunk, estimate.replace("est", "sensed")), chunk.healthy
    if estimate == "est_share":
        sensed = np.hstack([sensed, chunk.asked_share])
        healthy = np.hstack([healthy & chunk.setting.grid.is_converter, healthy])
    return honest_range(sensed, healthy, WINDOW)


def _beyond(values: Array, low: Array | float, high: Array | float) -> Array:
    return np.asarray((values < low) | (values > high))


def _domain(parts: Sequence[Extremes | Array]) -> tuple[float, float]:
    ends = np.concatenate([part.bounds() if isinstance(part, Extremes) else part for part in parts])
    low, high = np.fmin.reduce(ends), np.fmax.reduce(ends)
    low, high = np.clip((0, 1) if np.isnan(low) else (low, high), -_WILD, _WILD).tolist()
    margin = max(0.08 * (high - low), 1e-4 * max(abs(high), 1.0))
    return low - margin, high + margin
