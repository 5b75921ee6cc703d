"""An island's loads, converter limits and line states, moved on from round to round.

Where events and profile rows set the same thing, the latest holds. Within one round a row beats
an event, and a later event an earlier one. A row that repeats the one before changes nothing.
"""

from __future__ import annotations

from heapq import heappop, heappush
from math import inf
from typing import TYPE_CHECKING, ClassVar, Final, final

from librt.strings import read_f64_le, read_i32_le
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.system.rounds import NEVER

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Island, Scenario, Series

CURRENT_LIMIT: Final = 1.5  # the share that no converter passes, either way

DRIVES: Final = ("scale", "load_kw", "factor", "generation_kw", "min_kw", "max_kw")
_SCALE: Final = 0
_FACTOR: Final = 2
_GENERATION: Final = 3
_MIN_KW: Final = 4


@final
class _Cursor:
    """A place in one series."""

    UNSAVED: ClassVar = ("_rounds", "_values")  # the series

    def __init__(self, series: Series, buses: list[int]) -> None:
        self.drives: i64 = DRIVES.index(series.drives)
        self.buses = vec[i64](buses)
        self._rounds = series.rounds
        self._values = series.values
        self._count: i64 = len(series.rounds) // 4
        self._row: i64 = -1  # the last that has been taken
        self.due: i64 = self._round(0)  # the round of the next row
        self.since: i64 = 0  # the round in which the present value began
        self.value = 0.0

    def _round(self, row: i64) -> i64:
        if row < self._count:
            return i64(read_i32_le(self._rounds, 4 * row))
        return NEVER

    def _value(self, row: i64) -> float:
        return read_f64_le(self._values, 8 * row)

    def advance(self, round: i64) -> bool:
        """Take the rows up to this round, which is `due` or later. True if one is a change."""
        taken = self._row
        row = taken + 1
        stride: i64 = 1
        while stride:  # a galloping search, so that a jump costs no more than its logarithm
            if self._round(row + stride) <= round:
                row += stride
                stride *= 2
            else:
                stride //= 2
        self._row = row
        self.due = self._round(row + 1)
        self.value = self._value(row)
        while row > taken and row > 0 and self._value(row - 1) == self.value:
            row -= 1
        self.since = self._round(row)
        return row > taken


@final
class _Limit:
    """One of a converter's two limits, in kW."""

    def __init__(self, kw: float) -> None:
        self._kw = kw
        self._since: i64 = -1
        self.events: dict[int, tuple[i64, float]] = {}  # those in force, in the order of starting

    def set(self, since: i64, kw: float) -> None:
        if since >= self._since:
            self._since = since
            self._kw = kw

    def kw(self) -> float:
        if self.events:
            since, kw = self.events[next(reversed(self.events))]
            if since > self._since:
                return kw
        return self._kw


@final
class Schedule:
    """Call `advance`, then read the buffers. They stay where they are for the schedule's life.

    Buses are in the order of ``Island.bus_order``. Loads are in kW at nominal voltage.
    """

    UNSAVED: ClassVar = ("_place", "_lines", "_events", "_edges", "_next_edge")  # by the scenario

    def __init__(self, scenario: Scenario, island: Island) -> None:
        buses, converters = island.bus_order, island.converters
        kw_per_amp = island.volts / 1000.0
        self._place = {f"{island.name}/{bus.name}": at for at, bus in enumerate(buses)}
        self._lines: dict[frozenset[str], list[int]] = {}
        for number, line in enumerate(island.lines):
            ends = frozenset([f"{island.name}/{line.start}", f"{island.name}/{line.end}"])
            self._lines.setdefault(ends, []).append(number)

        self._power = vec[float]([bus.load_kw for bus in buses])  # the starting loads
        self._current = vec[float]([bus.load_a * kw_per_amp for bus in buses])
        self._resistance = vec[float](
            [island.volts * kw_per_amp / bus.load_ohm if bus.load_ohm else 0.0 for bus in buses]
        )
        self._scale = vec[float]([1.0] * len(buses))  # of the starting loads
        self._other_kw = vec[float]([0.0] * len(buses))  # a load that is no multiple of them
        self._since = vec[i64]([-1] * len(buses))
        self._factor = vec[float]([1.0] * len(buses))
        self._generation = vec[float]([bus.generation_kw for bus in buses])
        self._rating = vec[float]([bus.rating_kw or 0.0 for bus in converters])
        self._floors = [_Limit(-1e300 if b.min_kw is None else b.min_kw) for b in converters]
        self._ceilings = [_Limit(1e300 if b.max_kw is None else b.max_kw) for b in converters]

        self.power_kw = vec[float]([bus.load_kw - bus.generation_kw for bus in buses])
        self.current_kw = self._current[:]
        self.resistance_kw = self._resistance[:]
        self.min_share = self._rating[:]
        self.max_share = self._rating[:]
        self.max_power = vec[float]([inf] * len(converters))  # per unit, as equipment sets it
        self.trips = vec[i64]([0] * len(converters))  # how many events and relays hold each off
        self.openings = vec[i64]([0] * len(island.lines))  # and each line open
        self._endless_trips, self._endless_openings = self.trips[:], self.openings[:]  # of those
        self.restored = vec[i64]([-1] * len(converters))  # the round of each one's last `restore`
        self.lines_restored = vec[i64]([-1] * len(island.lines))
        self.rewirings: i64 = 0  # grows whenever a line opens or closes
        for converter in range(len(converters)):
            self._write_limits(converter)

        self._edges: list[tuple[int, int, int]] = []  # a heap of round, number and 0 or 1 (an end)
        self._events: dict[int, Event] = {}
        self._next_edge: i64 = NEVER
        for number, event in enumerate(scenario.events):
            self.apply(number, event)
        self._cursors = [
            _Cursor(series, driven)
            for series in scenario.series
            if (driven := self._buses(series.nodes))
        ]
        self.due: i64 = 0  # nothing changes before this round

    def apply(self, number: int, event: Event) -> None:
        """Schedule an event, if it moves a load, a limit or a line of this island."""
        if not event.kind.moves_grid or not self._buses(event.named):
            return
        self._events[number] = event
        heappush(self._edges, (event.at, number, 0))
        if event.until is not None:
            heappush(self._edges, (event.until, number, 1))
        self._next_edge = self._edges[0][0]
        self.due = 0

    def advance(self, round: i64) -> None:
        """Move on to this round, however far ahead it is."""
        if round < self.due:
            return
        while self._next_edge <= round:
            _, number, ends = heappop(self._edges)
            self._next_edge = self._edges[0][0] if self._edges else NEVER
            self._switch(number, self._events[number], not ends)
        due = self._next_edge
        for cursor in self._cursors:
            if cursor.due <= round and cursor.advance(round):
                self._follow(cursor)
            if cursor.due < due:
                due = cursor.due
        self.due = due

    def next_change(self) -> int | None:
        """Move on to the next round in which anything may change, and give it; first, round 0."""
        round = self.due
        if round >= NEVER:
            return None
        self.advance(round)
        return round

    def shed(self, bus: i64, is_shed: bool) -> None:
        """Let a bus draw nothing until its load next changes, or let it draw again."""
        self._write_load(bus)
        if is_shed:
            self.power_kw[bus] = min(self.power_kw[bus], 0.0)
            self.current_kw[bus] = min(self.current_kw[bus], 0.0)
            self.resistance_kw[bus] = 0.0

    def narrow(self, converter: i64, least: float, most: float) -> None:
        """Bring both of a converter's stated limits within these shares, until they next change."""
        self._write_limits(converter)
        self.min_share[converter] = min(max(self.min_share[converter], least), most)
        self.max_share[converter] = min(max(self.max_share[converter], least), most)

    def hold_off(self, converter: i64, change: i64) -> None:
        """Let one more thing keep a converter off, or with -1, one less."""
        self.trips[converter] += change
        self._write_limits(converter)

    def hold_open(self, line: i64, change: i64) -> None:
        self.openings[line] += change
        self.rewirings += 1

    def _buses(self, names: list[str]) -> list[int]:
        return [self._place[name] for name in names if name in self._place]

    def _switch(self, number: int, event: Event, on: bool) -> None:
        if event.do == "restore":
            self._restore(event)
            return
        endless = 1 if event.until is None else 0
        for ends in event.lines:
            for line in self._lines.get(frozenset(ends), []):
                self.hold_open(line, 1 if on else -1)
                self._endless_openings[line] += endless
        for bus in self._buses(event.nodes):
            if event.scale is not None:
                self._set_load(bus, event.at, event.scale, 0.0)
                continue
            if event.do == "trip":
                self.trips[bus] += 1 if on else -1
                self._endless_trips[bus] += endless
            for limit, kw in (
                (self._floors[bus], event.min_kw),
                (self._ceilings[bus], event.max_kw),
            ):
                if on and kw is not None:
                    limit.events[number] = (event.at, kw)
                else:
                    limit.events.pop(number, None)
            self._write_limits(bus)

    def _restore(self, event: Event) -> None:
        """End the openings, trips and limits there that have no end of their own."""
        for ends in event.lines:
            for line in self._lines.get(frozenset(ends), []):
                self.hold_open(line, -self._endless_openings[line])
                self._endless_openings[line] = 0
                self.lines_restored[line] = max(self.lines_restored[line], event.at)
        for bus in self._buses(event.nodes):
            self.trips[bus] -= self._endless_trips[bus]
            self._endless_trips[bus] = 0
            self.restored[bus] = max(self.restored[bus], event.at)
            for limit in (self._floors[bus], self._ceilings[bus]):
                for number in list(limit.events):
                    if self._events[number].until is None:
                        del limit.events[number]
            self._write_limits(bus)

    def _follow(self, cursor: _Cursor) -> None:
        drives, since, value = cursor.drives, cursor.since, cursor.value
        for bus in cursor.buses:
            if drives == _FACTOR:
                self._factor[bus] = value
                self._write_load(bus)
            elif drives == _GENERATION:
                self._generation[bus] = value
                self._write_load(bus)
            elif drives >= _MIN_KW:
                limit = self._floors[bus] if drives == _MIN_KW else self._ceilings[bus]
                limit.set(since, value)
                self._write_limits(bus)
            else:
                # A load of the other sign cannot keep its mix, as no resistor generates.
                start = self._power[bus] + self._current[bus] + self._resistance[bus]
                if drives == _SCALE and value >= 0.0:
                    self._set_load(bus, since, value, 0.0)
                elif drives == _SCALE:
                    self._set_load(bus, since, 0.0, value * start)
                elif value * start > 0.0:
                    self._set_load(bus, since, value / start, 0.0)
                else:
                    self._set_load(bus, since, 0.0, value)

    def _set_load(self, bus: i64, since: i64, scale: float, other_kw: float) -> None:
        if since >= self._since[bus]:
            self._since[bus] = since
            self._scale[bus] = scale
            self._other_kw[bus] = other_kw
            self._write_load(bus)

    def _write_load(self, bus: i64) -> None:
        factor = self._factor[bus]
        scale = factor * self._scale[bus]
        drawn = scale * self._power[bus] + factor * self._other_kw[bus]
        self.power_kw[bus] = drawn - self._generation[bus]
        self.current_kw[bus] = scale * self._current[bus]
        self.resistance_kw[bus] = scale * self._resistance[bus]

    def _write_limits(self, converter: i64) -> None:
        floor = ceiling = 0.0
        if not self.trips[converter]:
            rating = self._rating[converter]
            ceiling = _clipped(self._ceilings[converter].kw() / rating, CURRENT_LIMIT)
            floor = _clipped(self._floors[converter].kw() / rating, ceiling)
        self.min_share[converter] = floor
        self.max_share[converter] = ceiling


def _clipped(share: float, highest: float) -> float:
    if share > highest:
        return highest
    return share if share > -CURRENT_LIMIT else -CURRENT_LIMIT
