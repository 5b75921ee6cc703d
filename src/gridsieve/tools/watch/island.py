"""One island of a run that is going on: its last seconds, and what its nodes hold of each other."""

from bisect import insort
from collections import deque
from collections.abc import Iterator
from typing import Any, Final

import numpy as np
from msgspec import Struct

from gridsieve.engine.live import glances
from gridsieve.engine.live.glances import ABSENT_ROUNDS, WINDOW_ROUNDS, Excursion, Ran
from gridsieve.judge.terms import NEVER, QUIET, VERDICTS, Array
from gridsieve.records.observations import Marked
from gridsieve.scenario import model
from gridsieve.scenario.kinds import KINDS
from gridsieve.tools.archive import MEASURED, ArchivedHit, hijacked_spans
from gridsieve.tools.grammar import counted
from gridsieve.tools.report import events, ring, wiring
from gridsieve.tools.report.thinning import Columns, Curve, Extremes
from gridsieve.tools.report.traces import (
    FIGURES,
    HEALTH,
    UNITS,
    Traces,
    curve_rows,
    island_clock,
    lanes,
    rated_amperes,
)
from gridsieve.tools.watch.switchings import Switchings

_TOLERANCE: Final = {"voltage": 4e-4, "share": 4e-3}  # per unit; about half a pixel
_UNBOUNDED: Final = (-np.inf, np.inf)
_MOST_POINTS: Final = 2500
_MOST_SPANS: Final = 400
_BLANK_LANES: Final = [" " * width for width in range(4)]  # the timeline keeps this height
_UNUSED_DATA: Final = ("voltage_outside", "share_outside", "blank")
_PANELS: Final = (*FIGURES["timeline"], *FIGURES["grid"])


class Item(Struct):
    """A line of the feed. It is reworded as more becomes known."""

    round: int
    kind: str  # event, incident, or a verdict
    node: str
    words: str


class Tile(Struct, array_like=True):
    name: str
    tone: str
    words: str
    dots: list[str]


class _Alarm(Struct):
    item: Item
    reason: str
    observers: int = 0


class _Incident(Struct):
    item: Item
    worst: float
    until: int = 0
    rounds: int = 0


class IslandView:
    def __init__(self, island: model.Island, settings: model.Scenario, feed: list[Item]) -> None:
        self.name = island.name
        self.plant_until = 0  # the round after the plant's last row
        self.excursions: list[Excursion] = []  # not yet told; that needs to know who is hijacked
        self.broken: list[str] = []  # promises
        self.restarts: list[int] = []  # of all its controllers, which are still to be shown
        self._island, self._settings, self._feed = island, settings, feed
        self._names = island.points
        self._places = {name: place for place, name in enumerate(self._names)}
        self._size = count = island.size
        self._amperes = rated_amperes(island)
        self._neighbors = island.neighbors()
        self._buses = [self._names.index(f"{self.name}/{bus.name}") for bus in island.bus_order]
        self._columns, self._limits = glances.columns(island), glances.limits(settings)
        self._plant: deque[Array] = deque()
        self.switchings = Switchings(island, settings)
        self._round = 0
        self._last_rows = [0] * count
        self._doubts: dict[tuple[int, int], tuple[str, int, str]] = {}  # by observer and subject
        self._isolations: dict[tuple[int, int], int] = {}  # likewise: when the last one began
        self._worst: dict[int, dict[str, Any]] = {}  # by subject: its open span
        self._spans: deque[dict[str, Any]] = deque(maxlen=_MOST_SPANS)
        self._told: dict[int, _Alarm] = {}  # by subject
        self._incidents: dict[tuple[str, int], _Incident] = {}
        self._scheduled: events.Hits = {}
        self._hits: events.Hits = {}  # those that can have happened
        self._hijacks: dict[int, list[range]] = {}  # by node that any event hits
        self._gaps: deque[tuple[int, range]] = deque(maxlen=_MOST_SPANS)  # in a node's rows
        self._hijacked: set[int] = set()
        self._down: set[int] = set()
        self._reinstated: dict[int, int] = {}  # by node: the last round in which it was
        self._noticed: dict[int, int] = {}  # by node: the last round in which it was left out

    def schedule(self, fleet: events.Hits, listed: dict[int, model.Event]) -> None:
        """Take this island's part of all events, which grow as the run goes on."""
        self._scheduled = {bus: fleet[bus] for bus in self._names if bus in fleet}
        own = sorted({hit.event for hits in self._scheduled.values() for hit in hits})
        self.switchings.schedule([listed[n] for n in own if listed[n].kind.moves_grid])
        self._follow_hijacks()

    def _follow_hijacks(self) -> None:
        """A hijack has not begun before its node runs: that node's host may never hear of it."""
        hits = dict(self._scheduled)
        for node, name in enumerate(self._names[: self._size]):
            if name in hits:
                ran = self._last_rows[node]
                hits[name] = [hit for hit in hits[name] if hit.do != "hijack" or hit.round < ran]
                self._hijacks[node] = hijacked_spans(hits[name])
        self._hits = hits

    def ran(self, span: Ran) -> None:
        for node in span.nodes:
            if span.first - self._last_rows[node] > ABSENT_ROUNDS:
                self._gaps.append((node, range(self._last_rows[node], span.first)))
            self._last_rows[node] = span.until

    def take_plant(self, data: bytes) -> None:
        block = glances.plant_rows(self._island, data)
        if len(block := block[block[:, 0] > self.plant_until]):
            self._plant.append(block)
            self.plant_until = int(block[-1, 0])
            while self._plant[0][-1, 0] < self.plant_until - WINDOW_ROUNDS:
                self._plant.popleft()
            for one in self.switchings.reclosings([*self._plant]):
                self._feed.append(Item(one.round, "event", f"{self.name}/{one.start}", one.words))

    def advance(self, round: int, marks: list[Marked]) -> None:
        before, self._round = self._round, round
        self._follow_hijacks()
        silent = {i for i, last in enumerate(self._last_rows) if last < round - ABSENT_ROUNDS}
        counted_before = self._hijacked | self._down
        self._hijacked, self._down = self._follow_events(before, round)
        self._down |= silent
        while self.excursions:
            self._passed(self.excursions.pop(0))
        now = self._hijacked, self._down
        for mark in marks:
            self._restart_before(at := mark.round)
            observer, subject = self._places[mark.node], self._places[mark.subject]
            verdict, reason = mark.mark, mark.reason
            if verdict in VERDICTS:
                self._hijacked, self._down = self._follow_events(round + 1, at + 1)  # as they were
                self._down |= {node for node in silent if self._last_rows[node] <= at}
                since = self._isolated_since(observer, subject, at) if verdict == "hijacked" else at
                self._doubts[observer, subject] = verdict, since, reason
                if verdict == "trusted":
                    del self._doubts[observer, subject]
                self._review(subject, at, (verdict, reason))
        self._hijacked, self._down = now
        self._restart_before(round - 1)
        changed = counted_before ^ (self._hijacked | self._down)
        around = {subject for observer in changed for subject in self._neighbors[observer]}
        for subject in sorted(around | self._worst.keys()):
            self._review(subject, round)

    def _restart_before(self, round: int) -> None:
        """After a takeover, each node has only the isolations on its disk."""
        while self.restarts and self.restarts[0] <= round:
            del self.restarts[0]
            self._doubts = {
                link: one for link, one in self._doubts.items() if self._isolates(*link)
            }

    def _isolated_since(self, observer: int, subject: int, round: int) -> int:
        """A node that restarts tells again of each isolation that it reloads."""
        since = self._isolations.get((observer, subject), -1)
        names = self._names[observer], self._names[subject]
        if since < max(self.between_reinstatements(name, round).start for name in names):
            since = self._isolations[observer, subject] = round
        return since

    def tile(self) -> Tile:
        held = {
            node: span["verdict"]
            for node, span in self._worst.items()
            # A node that one neighbor still hears is not silent: the others' links are.
            if span["verdict"] != "stale" or "trusted" not in self._held(node)
        }
        dots = [""] * self._size
        for node in held.keys() | self._down | self._hijacked:
            is_down = node in self._down and held.get(node, "stale") == "stale"
            dots[node] = "down" if is_down else held.get(node, "hijack")
        isolated = dots.count("hijacked")
        left_out = dots.count("suspect") + dots.count("faulty")
        trusted = [node for node, dot in enumerate(dots) if dot == "hijack"]
        unnoticed = sum(
            self._noticed.get(node, -1) <= self._reinstated.get(node, -1) for node in trusted
        )
        silent = dots.count("stale") + dots.count("down")
        also = f", {silent} silent" if silent else ""
        split = self.switchings.at(self._round - 1).words
        for tone, words, holds in (
            ("broken", "past a limit", self.is_unsafe),
            ("broken", f"broke {', '.join(self.broken)}", self.broken),
            ("warned", f"{unnoticed} unnoticed", unnoticed),
            ("warned", f"{len(trusted)} hijacked, trusted again", trusted),
            ("attacked", f"{isolated} isolated{also}", isolated),
            ("warned", f"{left_out} left out{also}", left_out),
            ("faulted", f"{silent} silent", silent),
            ("faulted", "a link is silent", self._worst),
            ("faulted", "", split),
        ):
            if holds:
                return Tile(self.name, tone, ", ".join(filter(None, (words, split))), dots)
        return Tile(self.name, "calm", "all trusted", dots)

    @property
    def is_unsafe(self) -> bool:
        return any(self._lasts(one) for one in self._incidents.values())

    def held_of(self, node: str) -> list[str]:
        """In words, what each neighbor holds of the node now. These come from every host."""
        subject = self._names.index(node)
        words = ["It is down."] if subject in self._down else []
        if not self._neighbors[subject]:
            return [*words, "It has no neighbors."]
        if self._held(subject) == ["trusted"] * len(self._neighbors[subject]):
            return [*words, "Every neighbor trusts it now."]
        return words + [self._opinion(observer, subject) for observer in self._neighbors[subject]]

    def between_reinstatements(self, node: str, round: int | None) -> range:
        """The rounds from the node's last reinstatement up to its next. None stands for now."""
        at = self._round if round is None else round
        orders = [hit.round for hit in self._hits.get(node, []) if hit.do == "reinstate"]
        return range(
            max((order for order in orders if order <= at), default=0),
            min((order for order in orders if order > at), default=NEVER),
        )

    def _opinion(self, observer: int, subject: int) -> str:
        name = self._names[observer]
        if not self._counts(observer, subject):
            state = "hijacked" if observer in self._hijacked else "down"
            return f"{name} is {state}, so what it holds is unknown."
        if (observer, subject) not in self._doubts:
            return f"{name} trusts it."
        verdict, round, reason = self._doubts[observer, subject]
        return f"{name} holds it {verdict} since round {round}: {reason}."

    def view(self, drawn: str) -> dict[str, Any]:
        """The rows that change. The specs come too, unless the page has ``drawn`` the same ones."""
        end = self._round
        first = max(end - WINDOW_ROUNDS, 0)
        happened = events.rows(self._hits_and_outages(), first, end)
        worst = [span | {"until": span["until"] or end} for span in self._spans]
        worst = [span for span in worst if span["until"] > first]
        held = [
            ring.held(self._names[observer], self._names[subject], verdict)
            | {"round": 0, "until": end + 1}
            for subject, observers in enumerate(self._neighbors)
            for observer in observers
            if (verdict := self._verdict(observer, subject)) != "trusted"
        ]
        rows = {"events": happened, "worst": worst, "held": held} | self._lines(first)
        wires = self.switchings.at(end - 1).wires
        rows["wiring"] = [wire | {"round": 0, "until": end + 1} for wire in wires]
        used = lanes(self._island, [*happened, *worst])
        used += _BLANK_LANES[len(used) :]
        domains = {quantity: self._domain(quantity, rows) for quantity in self._limits}
        key = f"{hash((self.name, *domains.values())):x}"
        span = [first, first + WINDOW_ROUNDS]
        view = {"name": self.name, "key": key, "span": span, "now": end - 1, "rows": rows}
        view["lanes"] = used
        if key != drawn:
            traces = {
                units: Traces(self._island, self._settings, units, domains, _BLANK_LANES)
                for units in UNITS
            }
            view["side"] = {
                "volts": self._island.volts,
                "round_ms": self._settings.round_ms,
                "clock": island_clock(self._island, self._settings),
                "datasets": ring.rows(self._island) | {name: [] for name in _UNUSED_DATA},
                "ring": ring.spec(self._island, end - 1),
                **{units: own.spec(_PANELS, WINDOW_ROUNDS) for units, own in traces.items()},
            }
        return view

    def _hits_and_outages(self) -> events.Hits:
        """A node without rows is down, though no event may say so."""
        hits = {bus: list(own) for bus, own in self._hits.items()}
        lasting = ((node, range(last, self._round)) for node, last in enumerate(self._last_rows))
        for node, gap in (*self._gaps, *lasting):
            if len(gap) > ABSENT_ROUNDS:
                own, middle = hits.setdefault(self._names[node], []), gap[len(gap) // 2]
                stops = (hit for hit in own if KINDS[hit.do].stops)
                if not any(hit.round <= middle < (hit.until or NEVER) for hit in stops):
                    outage = ArchivedHit(MEASURED, gap.start, gap.stop, "pause", None, None, "down")
                    insort(own, outage, key=lambda hit: hit.round)
        return hits

    def _domain(self, quantity: str, rows: dict[str, list[dict[str, Any]]]) -> tuple[float, float]:
        """A little more than the limits. It widens in steps, since a new one needs a new spec."""
        low, high = (max(limit, 0) for limit in self._limits[quantity])
        step = (high - low) / 4
        edges = [band[edge] for band in rows[f"{quantity}_bands"] for edge in ("low", "high")]
        values = np.concatenate([[low, high], *edges, *(line["value"] for line in rows[quantity])])
        below, above = np.ceil(np.array([low - np.nanmin(values), np.nanmax(values) - high]) / step)
        return float(low - (below + 0.4) * step), float(high + (above + 0.4) * step)

    def _follow_events(self, before: int, round: int) -> tuple[set[int], set[int]]:
        """The nodes that are hijacked, and those that are down."""
        hijacked, down = set(), set()
        for node, spans in self._hijacks.items():
            if any(round - 1 in span for span in spans):
                hijacked.add(node)
            for hit in self._hits.get(self._names[node], []):
                if hit.round >= round:
                    break
                if hit.do == "reinstate":
                    self._reinstated[node] = hit.round
                elif KINDS[hit.do].stops and round <= (hit.until or NEVER):
                    down.add(node)
                elif hit.do == "crash" and before <= (hit.until or 0):
                    self._forget(node, hit)
        return hijacked, down

    def _forget(self, observer: int, crash: ArchivedHit) -> None:
        """A restarted node trusts all but those that its disk isolates, until it says otherwise."""
        for subject in self._neighbors[observer]:
            doubt = self._doubts.get((observer, subject))
            kept = crash.kind == "keep" and self._isolates(observer, subject)
            if doubt and doubt[1] < (crash.until or 0) and not kept:
                del self._doubts[observer, subject]

    def _isolates(self, observer: int, subject: int) -> bool:
        """Whether it has an isolation that no reinstatement has ended."""
        verdict, since, _ = self._doubts.get((observer, subject), ("trusted", 0, ""))
        return verdict == "hijacked" and since > self._reinstated.get(subject, -1)

    def _counts(self, observer: int, subject: int) -> bool:
        """An isolation is on disk, so it stands while its observer is down."""
        running = observer not in self._down
        return observer not in self._hijacked and (running or self._isolates(observer, subject))

    def _verdict(self, observer: int, subject: int) -> str:
        if not self._counts(observer, subject):
            return ring.UNKNOWN
        return self._doubts.get((observer, subject), ("trusted",))[0]

    def _held(self, subject: int) -> list[str]:
        verdicts = (self._verdict(observer, subject) for observer in self._neighbors[subject])
        return [verdict for verdict in verdicts if verdict != ring.UNKNOWN]

    def _review(self, subject: int, round: int, news: tuple[str, str] = ("", "")) -> None:
        """Follow the worst that its honest neighbors hold of it. News is a mark and its reason."""
        held = self._held(subject)
        verdict = max(held, key=VERDICTS.__getitem__, default="trusted")
        if VERDICTS[verdict] > VERDICTS["stale"] and subject in self._hijacked:
            self._noticed[subject] = round
        name, span = self._names[subject], self._worst.get(subject)
        if span and span["verdict"] == "hijacked" and not held:
            return  # no neighbor is known to have lifted it
        if verdict != (span["verdict"] if span else "trusted"):
            if span:
                self._worst.pop(subject)["until"] = round
            if verdict != "trusted":
                self._worst[subject] = {
                    "node": name,
                    "verdict": verdict,
                    "round": round,
                    "until": 0,
                }
                self._spans.append(self._worst[subject])
            if span and span["verdict"] == "hijacked":
                self._feed.append(Item(round, "trusted", name, "no longer isolated"))
            if VERDICTS[verdict] > VERDICTS["stale"] and news[0] == verdict:
                self._alarm(subject, Item(round, verdict, name, ""), news[1])
        alarm = self._told.get(subject)
        if alarm and alarm.item.kind == verdict and held.count(verdict) > alarm.observers:
            alarm.observers = held.count(verdict)
            done = "isolated" if verdict == "hijacked" else f"held {verdict}"
            by = f"{alarm.observers} of {counted(len(held), 'neighbor')}"
            alarm.item.words = f"{done} by {by}: {alarm.reason}"

    def _alarm(self, subject: int, item: Item, reason: str) -> None:
        """A doubt that comes again soon, or that grows graver, keeps its line in the feed."""
        last = self._told.get(subject)
        if last and last.item.kind != "hijacked" and item.round < last.item.round + QUIET:
            if VERDICTS[item.kind] > VERDICTS[last.item.kind]:
                last.item.kind, last.item.round = item.kind, item.round
                self._told[subject] = _Alarm(last.item, reason)
        else:
            self._told[subject] = _Alarm(item, reason)
            self._feed.append(item)

    def _lasts(self, incident: _Incident) -> bool:
        return incident.until > self._round - ABSENT_ROUNDS

    def _passed(self, excursion: Excursion) -> None:
        quantity, bus = excursion.quantity, self._buses[excursion.bus]
        if quantity == "share" and any(excursion.first in s for s in self._hijacks.get(bus, [])):
            return
        is_dead = bus in self.switchings.at(excursion.first).dead  # which its tile says
        if is_dead and max(excursion.extremes) <= self._limits[quantity][1]:
            return
        middle = sum(self._limits[quantity]) / 2
        incident = self._incidents.get((quantity, bus))
        if incident is None or excursion.first > incident.until + ABSENT_ROUNDS:
            item = Item(excursion.first, "incident", self._names[bus], "")
            incident = self._incidents[quantity, bus] = _Incident(item, middle)
            self._feed.append(item)
        incident.worst = max(
            incident.worst, *excursion.extremes, key=lambda value: abs(value - middle)
        )
        incident.until, incident.rounds = excursion.until, incident.rounds + excursion.rounds
        base, unit = (
            (self._island.volts, "V") if quantity == "voltage" else (self._amperes[bus], "A")
        )
        seconds = incident.rounds * self._settings.round_ms / 1000
        in_all = " in all" if incident.rounds < incident.until - incident.item.round else ""
        incident.item.words = (
            f"past its limit for {seconds:.2f} s{in_all}, "
            f"at worst {incident.worst * base:.1f} {unit} ({incident.worst:.0%})"
        )

    def _lines(self, first: int) -> dict[str, list[dict[str, Any]]]:
        found: dict[str, list[dict[str, Any]]] = {}
        for quantity in self._columns:
            found |= curve_rows(quantity, self._curves(quantity, first))
        return found

    def _curves(self, quantity: str, first: int) -> Iterator[tuple[Curve, dict[str, Any]]]:
        if not self._plant:
            return
        plant = np.concatenate(self._plant)
        plant = plant[plant[:, 0] > first]
        ends = np.stack(glances.extremes(plant, self._columns[quantity]))
        buses = self._buses[: ends.shape[2]]
        at = plant[:, 0].astype(np.int64) - 1 - first
        count = int(at.max(initial=0)) + 1
        health = self._health(first, count)[at][:, buses]
        if quantity == "voltage":
            dead = self.switchings.dead(first, count)[at][:, buses]
            ends = wiring.without_dead(ends, dead, self._limits[quantity][1])
        turns = [round for round in events.turning_points(self._hits) if 0 <= round - first < count]
        for code, word in enumerate(HEALTH):
            if (members := health == code).any():
                values = np.full((2, count, len(buses)), np.nan)
                values[:, at] = np.where(members, ends, np.nan)
                extremes = Extremes(Columns(count, count, turns))
                extremes.add(first, *values)
                for curve in extremes.curves(_UNBOUNDED, _TOLERANCE[quantity], _MOST_POINTS):
                    bus = buses[curve.series]
                    node, amperes = self._names[bus], self._amperes[bus]
                    yield curve, {"node": node, "rated_a": amperes, "health": word}

    def _health(self, first: int, count: int) -> Array:
        """By round and bus, an index into ``HEALTH``."""
        broken, hijacked = np.zeros((2, count, len(self._names)), bool)
        for node, spans in self._hijacks.items():
            for span in spans:
                hijacked[max(span.start - first, 0) : max(span.stop - first, 0), node] = True
            for hit in self._hits.get(self._names[node], []):
                if hit.do == "sensor":
                    broken[hit.rows(first), node] = True
        plain = np.arange(len(self._names)) >= self._size
        return np.select(np.broadcast_arrays(plain, hijacked, broken), [3, 2, 1])
