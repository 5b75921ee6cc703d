"""The captions over the tiles of a run that is going on: which host runs which islands, and how."""

from collections import defaultdict

from msgspec import Struct
from msgspec.structs import replace

from gridsieve.engine.live.glances import Glance, Outlook
from gridsieve.records.observations import Behind, ByKind
from gridsieve.records.segment import StreamId

_NO_HOST = -1


class Caption(Struct):
    hosts: str
    round: int
    words: str  # empty if it is in real time
    islands: list[int]


class Cells:
    def __init__(self, islands: int) -> None:
        self.rounds = [0] * islands  # that count
        self._now = Outlook([])
        self._hosts = [_NO_HOST] * islands  # that last ran each
        self._crews: dict[StreamId, list[int]] = {}  # by cell, its hosts by seat
        self._cells: dict[int, StreamId] = {}  # by island
        self._behind: dict[StreamId, Behind] = {}

    def update(self, outlook: Outlook) -> None:
        self._now = replace(outlook, glances=[], rows=[])

    def take(self, glance: Glance) -> None:
        for crew in glance.crews:
            self._crews[crew.cell] = crew.hosts(glance.host, self._now.names)
            self._cells |= dict.fromkeys(crew.islands, crew.cell)
        for progress in glance.progress:
            self.rounds[progress.island] = progress.rounds
            self._hosts[progress.island] = glance.host
        for sighting in (one for one in glance.sightings if one.stream.seat == 0):
            self._behind.pop(cell := sighting.stream.cell, None)
            for behind in ByKind(sighting.seen)[Behind]:
                self._behind[cell] = replace(behind, host=self._crews[cell][behind.host])

    @property
    def has_ended(self) -> bool:
        return len(self._now.ended) == len(self.rounds)

    def stands_still(self, island: int) -> bool:
        """Whether it has run, and now has no host, or one that is silent."""
        owner = self._now.owners.get(island, _NO_HOST)
        is_away = owner == _NO_HOST or owner in self._now.silent
        return is_away and self.rounds[island] > 0 and island not in self._now.ended

    def captions(self) -> list[Caption]:
        islands = defaultdict(list)
        for number, last in enumerate(self._hosts):
            host = last if number in self._now.ended else self._now.owners.get(number, _NO_HOST)
            islands[host].append(number)
        return [self._caption(host, own) for host, own in sorted(islands.items())]

    def _caption(self, host: int, islands: list[int]) -> Caption:
        round, names = min(self.rounds[number] for number in islands), self._now.names
        if host == _NO_HOST:
            return Caption("no host", round, "waits for a host" if round else "", islands)
        cells = {self._cells[one] for one in islands if one in self._cells}
        crew = sorted({other for cell in cells for other in self._crews[cell]} - {host})
        lags = [self._behind[cell] for cell in cells if cell in self._behind]
        if any(map(self.stands_still, islands)):
            words = "sends nothing"
        elif any(self._hosts[number] not in (host, _NO_HOST) for number in islands):
            words = "is taking islands over"
        elif gone := [other for other in crew if other in self._now.silent]:
            words = f"nothing comes from {self._named(gone)}"
        elif behind := max(lags, key=lambda one: one.seconds, default=None):
            words = f"{behind.seconds:,.2f} s behind, held back by {behind.cause(names)}"
        else:
            words = f"slowed {self._now.slowdown:g} times" if self._now.slowdown > 1 else ""
        return Caption(self._named([host, *crew]), round, words, islands)

    def _named(self, hosts: list[int]) -> str:
        first, *others = (self._now.names[host] for host in hosts)
        return f"{first} and {len(others)} more" if others else first
