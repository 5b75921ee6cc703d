"""Which round it is in each cell of a run that is going on, by the segments of its hosts."""

import math
from collections.abc import Set
from typing import Final

from msgspec import Struct

from gridsieve.records.info import Cell
from gridsieve.records.observations import Behind, ByKind
from gridsieve.records.segment import Segment

SILENT_S: Final = 1.0  # a host that runs cuts a segment four times a second


class Caption(Struct):
    hosts: str
    round: int
    words: str  # empty if it is in real time
    islands: list[int]


class CellView:
    """Times are in seconds since round 0 was due. ``names`` is by host."""

    def __init__(self, cell: Cell, islands: list[int], names: list[str], round_ms: float) -> None:
        self.islands = islands
        self.round = 0
        self.logged = 0  # rounds
        self.has_ended = self.is_silent = False
        self.logged_s = 0.0  # when its last segment was cut
        self._cell, self._names = cell, names
        self._period = round_ms * cell.slowdown / 1000
        self._sent_s = dict.fromkeys(cell.hosts, 0.0)  # by host, as `logged_s`
        self._late: dict[int, bool] = {}  # by host whose news is old: whether more is coming
        self._behind: Behind | None = None

    def take(self, segment: Segment) -> None:
        behind = next(iter(ByKind(segment.observations)[Behind]), None)
        cut_s = segment.rounds * self._period + (behind.seconds if behind else 0.0)
        is_last = segment.stopped or segment.end == "finished"
        self._sent_s[segment.key.host] = math.inf if is_last else cut_s
        if segment.rounds >= self.logged:
            self.logged, self.logged_s, self._behind = segment.rounds, cut_s, behind
            self.has_ended |= is_last

    def advance(self, now_s: float, sending: Set[int]) -> None:
        """A cell that sends nothing is taken to go on at its pace, so its nodes show as down."""
        late = [host for host in self._cell.hosts if now_s > self._sent_s[host] + SILENT_S]
        self._late = {host: host in sending for host in late}
        is_late = not self.has_ended and now_s > self.logged_s + SILENT_S
        self.is_silent = is_late and sending.isdisjoint(self._cell.hosts)
        self.round = self.logged
        if self.is_silent:
            self.round += int((now_s - self.logged_s) / self._period)

    def caption(self) -> Caption:
        return Caption(self._named(self._cell.hosts), self.logged, self._words(), self.islands)

    def _named(self, hosts: list[int]) -> str:
        first, *others = [self._names[host] for host in hosts] or [""]
        return f"{first} and {len(others)} more" if others else first

    def _words(self) -> str:
        if self.is_silent:
            return "sends nothing"
        if gone := [host for host, is_sending in self._late.items() if not is_sending]:
            return f"nothing comes from {self._named(gone)}"
        if self._late:
            return "the page is catching up"
        if behind := self._behind:
            return f"{behind.seconds:,.2f} s behind, held back by {behind.cause(self._names)}"
        return f"slowed {self._cell.slowdown:g} times" if self._cell.slowdown > 1 else ""
