"""What an operator is shown of a segment. Each host boils its own down, so that no rows travel."""

import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, Final

import numpy as np
from msgspec import Struct, json
from msgspec.structs import replace

from gridsieve.judge.terms import QUIET, Array
from gridsieve.ledger.entries import Progress, Segment
from gridsieve.records import log
from gridsieve.records import observations as seen
from gridsieve.records.observations import Broken, Isolated, Marked, Observation
from gridsieve.records.payload import Payload
from gridsieve.records.raw import (
    EQUIPMENT_COLUMNS,
    PEAK_COLUMNS,
    PLANT_COLUMNS,
    ROW_SIZE,
    plant_size,
)
from gridsieve.records.segment import PLANT, Rows, SegmentKey, StreamId
from gridsieve.scenario.model import Event, Island, Scenario, Settings

WINDOW_ROUNDS: Final = 1500  # that the charts show
ABSENT_ROUNDS: Final = 100  # without a row, after which a node shows as down

_VERDICT_NOTE: Final = re.compile(rb'\n(\[\d+, \d+, \d+, "verdict".*)')
_SHOWN: Final = (
    *(seen.Note, seen.Behind, seen.SlowCode, seen.OrderPosted, seen.Scheduled),
    *(seen.Killed, seen.Stopped, seen.Continued, seen.Signalled, seen.SlowSync, seen.NoRig),
    *(seen.MonitorGap, seen.MissedBeats, seen.Undelivered),
)


class Ran(Struct, array_like=True):
    """These nodes have rows from the first round until the other, and no long gap between."""

    island: int
    first: int
    until: int
    nodes: list[int]


class Excursion(Struct, array_like=True):
    """A bus was past a limit, in so many of the rounds from the first until the other."""

    island: int
    quantity: str
    bus: int  # in ``Island.bus_order``
    first: int
    until: int
    rounds: int
    extremes: tuple[float, float]

    @property
    def round(self) -> int:
        """Its last."""
        return self.until - 1


class OpenRelays(Struct, array_like=True):
    """From this round on, just these relays of an island are open."""

    island: int
    round: int
    relays: list[int]


class Sighting(Struct, array_like=True):
    """What one host of a cell has seen."""

    stream: SegmentKey  # that of its first frame
    seen: list[Observation]


class Crew(Struct, array_like=True):
    """A cell that begins."""

    cell: StreamId
    islands: list[int]
    helpers: list[str]  # the names of their hosts

    def hosts(self, owner: int, names: list[str]) -> list[int]:
        """By seat. ``names`` is by host."""
        return [owner, *(names.index(name) if name in names else owner for name in self.helpers)]


class Glance(Struct):
    """``ran``, ``excursions`` and ``relays`` are only for the live page."""

    host: int
    progress: list[Progress]
    crews: list[Crew] = []
    sightings: list[Sighting] = []
    marks: list[Isolated | Marked] = []
    ran: list[Ran] = []
    excursions: list[Excursion] = []
    relays: list[OpenRelays] = []  # as its rows begin, and after each change
    number: int = 0  # of the segment


class Outlook(Struct):
    """What the live page has not had yet, and who runs what now. ``names`` is by host."""

    names: list[str]
    glances: list[Glance] = []
    events: list[Event] = []  # the injected ones, in the ledger's order
    breaks: list[Broken] = []
    rows: list[Rows] = []  # of the plants that are drawn
    owners: dict[int, int] = {}  # by island
    ended: list[int] = []  # islands
    silent: list[int] = []  # hosts
    slowdown: float = 1.0
    scenario: Scenario | None = None  # in the first, as it was before round 0


def limits(settings: Settings) -> dict[str, tuple[float, float]]:
    own = settings.limits
    return {"voltage": own.voltage, "share": (-own.share, own.share)}


def columns(island: Island) -> dict[str, Array]:
    """By quantity, where a row of the plant has each bus's value, and then with dynamics its least
    and its greatest within the round. The buses are those of ``Island.bus_order``."""
    count, buses, converters = island.size, len(island.buses), np.arange(len(island.converters))
    plain = 1 + len(PLANT_COLUMNS) * count + np.arange(len(island.plain_buses))
    found = {
        "voltage": [np.r_[1 + converters, plain]],
        "share": [1 + PLANT_COLUMNS.index("share") * count + converters],
    }
    if island.dynamics:
        peaks = 1 + len(PLANT_COLUMNS) * count + len(plain)
        for number, name in enumerate(PEAK_COLUMNS):
            own = found[name.partition("_")[0]]
            own.append(peaks + number * buses + np.arange(len(own[0])))
    return {quantity: np.stack(own) for quantity, own in found.items()}


def extremes(rows: Array, columns: Array) -> tuple[Array, Array]:
    """By row and bus, the least and the greatest value within the round, as the judge has them."""
    values = rows[:, columns]
    return np.fmin.reduce(values, axis=1), np.fmax.reduce(values, axis=1)


def plant_rows(island: Island, data: bytes) -> Array:
    """Those that were written. Each begins with the round after its own."""
    block = np.frombuffer(data, "<f8").reshape(-1, plant_size(island) // 8)
    return block.compress(block[:, 0] != 0, axis=0)


class Glancer:
    def __init__(self, scenario: Scenario) -> None:
        self._islands, self._limits = scenario.islands, limits(scenario)
        self._columns: dict[int, dict[str, Array]] = {}

    def at(self, segment: Segment, host: int, with_rows: bool) -> Glance:
        found, numbers = Glance(host, segment.progress), range(len(self._islands))
        for frame in Payload.decode(segment.payload).frames:
            outline, parcels = log.parcels(frame, numbers, rows=False)
            if (start := outline.start) and outline.key.seat == 0:
                helpers = [one.name for one in start.hosts[1:]]
                found.crews.append(Crew(outline.key.cell, [*start.epochs], helpers))
            shown: list[Observation] = [o for o in outline.observations if isinstance(o, _SHOWN)]
            found.sightings.append(Sighting(replace(outline.key, number=0), shown))
            found.marks += (one for one in outline.observations if isinstance(one, Isolated))
            for island, parcel in parcels.items():
                found.marks += (one for lines in parcel.lines for one in self.marks(island, lines))
            if with_rows:
                self.add_rows(found, log.decode(frame).rows)
        return found

    def marks(self, island: int, lines: bytes) -> Iterator[Marked]:
        """Those among the lines of a ``raw.Notes``."""
        nodes = self._islands[island].nodes
        changes: list[Any] = json.decode(b"[%s]" % b",".join(_VERDICT_NOTE.findall(lines)))
        for round, observer, subject, _, mark, reason, _ in changes:
            yield Marked(round, nodes[observer], nodes[subject], mark, reason)

    def add_rows(self, glance: Glance, rows: list[Rows]) -> None:
        nodes = defaultdict(list)
        for own in rows:
            if own.node == PLANT:
                glance.excursions += self._excursions(own)
                glance.relays += _open_relays(self._islands[own.island], own)
            else:
                for span in _spans(own):
                    nodes[own.island, *span].append(own.node)
        glance.ran += [Ran(*span, own) for span, own in sorted(nodes.items())]

    def _excursions(self, rows: Rows) -> Iterator[Excursion]:
        number, island = rows.island, self._islands[rows.island]
        if number not in self._columns:
            self._columns[number] = columns(island)
        block = plant_rows(island, rows.data)
        for quantity, (low, high) in self._limits.items():
            least, most = extremes(block, self._columns[number][quantity])
            outside = ((least < low) | (most > high)) & (block[:, :1] > QUIET)
            for bus in np.flatnonzero(outside.any(axis=0)).tolist():
                own = outside[:, bus]
                ends = block[own, 0]
                span = int(ends[0]) - 1, int(ends[-1]), len(ends)
                worst = float(least[own, bus].min()), float(most[own, bus].max())
                yield Excursion(number, quantity, bus, *span, worst)


def _open_relays(island: Island, rows: Rows) -> Iterator[OpenRelays]:
    if count := island.relay_count:
        block = plant_rows(island, rows.data)
        end = block.shape[1] - len(EQUIPMENT_COLUMNS) * len(island.equipped_buses)
        is_open = ~np.isnan(block[:, end - count : end])  # by their `tripped_round`
        changes = np.diff(is_open, axis=0, prepend=~is_open[:1]).any(axis=1)
        for row, own in zip(block[changes], is_open[changes], strict=True):
            yield OpenRelays(rows.island, int(row[0]) - 1, np.flatnonzero(own).tolist())


def _spans(rows: Rows) -> list[tuple[int, int]]:
    """A round that was not run is all zeros."""
    first = rows.first_round + (len(rows.data) - len(rows.data.lstrip(b"\0"))) // ROW_SIZE
    until = rows.first_round - (-len(rows.data.rstrip(b"\0")) // ROW_SIZE)
    if until - first <= ABSENT_ROUNDS:
        return [(first, until)] if first < until else []
    table = np.frombuffer(rows.data, np.uint8).reshape(-1, ROW_SIZE)
    ran = rows.first_round + np.flatnonzero(table.any(axis=1))
    spans = np.split(ran, 1 + np.flatnonzero(np.diff(ran) > ABSENT_ROUNDS))
    return [(int(span[0]), int(span[-1]) + 1) for span in spans]
