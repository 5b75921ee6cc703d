"""What the live page needs of a host's segments. Each host boils its own down, so no rows travel.

Only for the islands that are being drawn do the plant's rows come too.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Final

import numpy as np
from msgspec import Struct, field, json
from msgspec.structs import replace

from gridsieve.engine.live.hostlog import HostLog
from gridsieve.judge.terms import QUIET, Array
from gridsieve.records import log
from gridsieve.records.observations import Behind, Broken
from gridsieve.records.raw import PEAK_COLUMNS, PLANT_COLUMNS, ROW_SIZE, plant_size
from gridsieve.records.segment import AFTER_THE_END, PLANT, Rows, Segment, SegmentKey, Start
from gridsieve.records.store import FILE_NAME
from gridsieve.scenario.model import Island, Scenario, Settings

WINDOW_ROUNDS: Final = 1500  # that the charts show
ABSENT_ROUNDS: Final = 100  # without a row, after which a node shows as down

_AT_ONCE: Final = 16  # segments
_VERDICT_NOTE: Final = re.compile(rb'\n(\[\d+, \d+, \d+, "verdict".*)')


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


class Glance(Segment):
    """Of a segment's own fields, it has only what tells how its cell gets on, and proofs."""

    ran: list[Ran] = field(default_factory=list)
    excursions: list[Excursion] = field(default_factory=list)
    marks: list[tuple[int, bytes]] = field(default_factory=list)  # island, and a note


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
    """``folder`` has the stores of this host's controllers, if the page's host lacks them."""

    def __init__(self, scenario: Scenario, folder: Path | None = None) -> None:
        self._folder = folder
        self._islands, self._limits = scenario.islands, limits(scenario)
        self._columns: dict[int, dict[str, Array]] = {}

    def at(self, segment: Segment) -> Glance:
        found = Glance(segment.key, segment.rounds, end=segment.end, stopped=segment.stopped)
        found.injected, found.backed_up = segment.injected, segment.backed_up
        found.follows = segment.follows
        found.observations = [o for o in segment.observations if isinstance(o, Behind | Broken)]
        if start := segment.start:
            hosts = [replace(host, nodes=[]) for host in start.hosts]
            found.start = Start(engine=start.engine, hosts=hosts, cells=start.cells)
        for island, lines in segment.notes:
            found.marks += [(island, note) for note in _VERDICT_NOTE.findall(lines)]
        found.stores = list(self._proofs(found.marks))
        nodes = defaultdict(list)
        for rows in segment.rows:
            if rows.node == PLANT:
                found.excursions += self._excursions(rows)
            else:
                for span in _spans(rows):
                    nodes[rows.island, *span].append(rows.node)
        found.ran = [Ran(*span, own) for span, own in sorted(nodes.items())]
        return found

    def after(self, held: HostLog, last: SegmentKey, drawn: Mapping[int, int]) -> list[Glance]:
        """At the next few segments of that host. ``drawn`` has, by island, the first round whose
        rows of the plant are wanted. Those come first, in a glance of their own."""
        keys = [key for key in held.after(last) if key.incarnation < AFTER_THE_END]
        found = [self.at(log.decode(frame)) for frame in held.frames(keys[:_AT_ONCE])]
        rows = list(_newest_of_plants(held, last.host, drawn)) if drawn else []
        return [Glance(last, rows=rows[::-1]), *found] if rows else found

    def _proofs(self, marks: list[tuple[int, bytes]]) -> Iterator[tuple[int, int, bytes]]:
        """The store of each node that has isolated another. It synced the proof before that."""
        if self._folder is None:
            return
        notes = ((island, json.decode(note)) for island, note in marks if b'"hijacked"' in note)
        for island, observer in sorted({(island, note[1]) for island, note in notes}):
            name = self._islands[island].nodes[observer]
            with suppress(OSError):  # that disk was lost since
                yield island, observer, (self._folder / "state" / name / FILE_NAME).read_bytes()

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


def _newest_of_plants(held: HostLog, host: int, drawn: Mapping[int, int]) -> Iterator[Rows]:
    oldest = min(drawn.values())
    arrivals = (key for count in reversed(range(held.count)) for key in held.since(count, 1))
    for key in (key for key in arrivals if key.host == host and key.incarnation < AFTER_THE_END):
        for segment in (log.decode(frame, drawn) for frame in held.frames([key])):
            oldest = max(oldest, segment.rounds - WINDOW_ROUNDS)
            own = [one for one in segment.rows if one.node == PLANT and one.first_round >= oldest]
            if segment.rounds <= oldest and not own:
                return
            yield from own[::-1]
