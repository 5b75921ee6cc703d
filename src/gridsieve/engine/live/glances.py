"""What the live page needs of a host's segments. Each host boils its own down, so no rows travel.

Only for the islands that are being drawn do the plant's rows come too.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Final

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from gridsieve.engine.live.hostlog import HostLog
from gridsieve.judge.terms import QUIET, Array
from gridsieve.records import log
from gridsieve.records.observations import Behind, Broken
from gridsieve.records.raw import PLANT_COLUMNS, ROW_SIZE, plant_size
from gridsieve.records.segment import AFTER_THE_END, PLANT, Rows, Segment, SegmentKey, Start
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
    bus: int
    first: int
    until: int
    rounds: int
    extremes: tuple[float, float]


class Glance(Segment):
    """Of a segment's own fields, it has only what tells how its cell gets on."""

    ran: list[Ran] = field(default_factory=list)
    excursions: list[Excursion] = field(default_factory=list)
    marks: list[tuple[int, bytes]] = field(default_factory=list)  # island, and a note


def limits(settings: Settings) -> dict[str, tuple[float, float]]:
    own = settings.limits
    return {"voltage": own.voltage, "share": (-own.share, own.share)}


def columns(island: Island) -> dict[str, Array]:
    """By quantity, where a row of the plant has it for each bus."""
    count = island.size
    plain = 1 + len(PLANT_COLUMNS) * count + np.arange(len(island.plain_buses))
    share = 1 + PLANT_COLUMNS.index("share") * count
    return {"voltage": np.r_[1 : 1 + count, plain], "share": np.r_[share : share + count]}


def plant_rows(island: Island, data: bytes) -> Array:
    """Those that were written. Each begins with the round after its own."""
    block = np.frombuffer(data, "<f8").reshape(-1, plant_size(island) // 8)
    return block.compress(block[:, 0] != 0, axis=0)


class Glancer:
    def __init__(self, scenario: Scenario) -> None:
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
        return [Glance(last, rows=rows[::-1])] * bool(rows) + found

    def _excursions(self, rows: Rows) -> Iterator[Excursion]:
        number, island = rows.island, self._islands[rows.island]
        if number not in self._columns:
            self._columns[number] = columns(island)
        block = plant_rows(island, rows.data)
        for quantity, (low, high) in self._limits.items():
            values = block[:, self._columns[number][quantity]]
            outside = ((values < low) | (values > high)) & (block[:, :1] > QUIET)
            for bus in np.flatnonzero(outside.any(axis=0)).tolist():
                ends, own = block[outside[:, bus], 0], values[outside[:, bus], bus]
                span = int(ends[0]) - 1, int(ends[-1]), len(ends)
                yield Excursion(number, quantity, bus, *span, (float(own.min()), float(own.max())))


def _spans(rows: Rows) -> list[tuple[int, int]]:
    """A round that was not run is all zeros."""
    first = rows.first_round + (len(rows.data) - len(rows.data.lstrip(b"\0"))) // ROW_SIZE
    until = rows.first_round - (-len(rows.data.rstrip(b"\0")) // ROW_SIZE)
    if until - first <= ABSENT_ROUNDS:
        return [(first, until)] * (first < until)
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
