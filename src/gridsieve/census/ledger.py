"""Commit, then act: the setpoint and the notices on their way to the disk and back.

The ledger only says what to store. A notice counts, and is shown to others, once the caller
has confirmed the write. Neighbors keep copies of each other's notices. Each datagram carries
a digest of both sets, and while they differ the notices go back and forth, so a node that lost
its disk gets its own signed words back and need take nobody else's.
"""

from math import isnan, nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.fields import Malformed
from gridsieve.census.notice import Notice
from gridsieve.census.site import Keys, Site

_COMMIT_EVERY: Final = 48  # rounds; leaves room for a sync of 50 within the promised 100
_RETRY_AFTER: Final = 8  # from the start of the failed write, so a slow failure is retried at once
_OVERDUE: Final = 96


@final
class Write:
    """Store this setpoint, append these notices, sync, and then call ``confirm``."""

    def __init__(self, round: i64, setpoint: float, notices: list[bytes]) -> None:
        self.round = round
        self.setpoint = setpoint
        self.notices = notices


@final
class Shelf:
    """The standing notices of one observer."""

    def __init__(self) -> None:
        self.notices: dict[int, Notice] = {}
        self.digest: i64 = 0

    def outranked_by(self, notice: Notice) -> bool:
        standing = self.notices.get(notice.subject)
        return notice.rank > (0 if standing is None else standing.rank)

    def put(self, notice: Notice) -> bool:
        if not self.outranked_by(notice):
            return False
        self.notices[notice.subject] = notice
        digest = 0
        for standing in self.notices.values():
            digest += pow(3, int(standing.rank) << 8 | int(standing.subject), 2**61 - 1)
        self.digest = digest % 2**62
        return True


@final
class Ledger:
    def __init__(self, site: Site, keys: Keys, setpoint: float | None, stored: list[bytes]) -> None:
        self.site = site
        self.own = Shelf()  # on disk
        self.intended = Shelf()  # on disk, or on the way there
        self.held = [Shelf() for _ in site.neighbors]
        self.committed = nan if setpoint is None else setpoint
        self.confirmed_at: i64 = -1  # in this incarnation
        self.next_write: i64 = 0
        self.turn = site.grid.phase + site.index  # so that a fleet does not sync all at once
        self.queue: list[Notice] = []
        self.writing: Write | None = None
        self.in_flight: list[Notice] = []
        self.failing = False  # the last write failed
        self.outdated = False  # the disk may hold a setpoint other than ``committed``
        for signed in stored:
            try:
                notice = Notice(signed, keys.public, keys.operator)
            except Malformed:
                continue  # as good as lost: the neighbors hand it back
            if self.file(notice) and notice.observer == site.index:
                self.own.put(notice)
        self.queue = []

    def file(self, notice: Notice) -> bool:
        """Queue a notice for the disk, if it is news and of concern to this node."""
        site = self.site
        if notice.observer == site.index:
            shelf = self.intended
        elif notice.observer in site.neighbors:
            shelf = self.held[site.neighbors.index(notice.observer)]
        else:
            return False
        if notice.subject not in site.grid.links[notice.observer] or not shelf.put(notice):
            return False
        self.queue.append(notice)
        return True

    def overdue(self, round: i64) -> bool:
        """Whether the disk has been failing for so long that the setpoint must not move."""
        return round - self.confirmed_at >= _OVERDUE

    def settled(self) -> bool:
        return self.confirmed_at >= 0 and self.own.digest == self.intended.digest

    def take_write(self, round: i64, setpoint: float) -> Write | None:
        if self.writing is not None or isnan(setpoint):
            return None
        if round < self.next_write and (not self.queue or self.retrying(round)):
            return None
        self.next_write = round + _COMMIT_EVERY - (round + self.turn) % _COMMIT_EVERY
        if setpoint == self.committed and not self.queue and not self.outdated:
            self.confirmed_at = round
            return None
        self.in_flight, self.queue = self.queue, []
        self.writing = Write(round, setpoint, [notice.signed for notice in self.in_flight])
        return self.writing

    def retrying(self, round: i64) -> bool:
        return self.outdated and self.next_write - round <= _RETRY_AFTER

    def confirm(self, round: i64, ok: bool, holding: bool) -> list[Notice]:
        """Returns this node's notices that now count.

        A ``holding`` node has fallen back on its committed setpoint and must not move. If a
        write from before lands only now, it is not adopted but overwritten.
        """
        write, notices = self.writing, self.in_flight
        if write is None:
            raise RuntimeError("no write is out")
        self.writing, self.in_flight = None, []
        self.failing = not ok
        if not ok:
            self.queue = notices + self.queue
            self.outdated = True
            self.next_write = write.round + _RETRY_AFTER
            return []
        self.confirmed_at = round
        self.outdated = holding and not isnan(self.committed) and write.setpoint != self.committed
        if self.outdated:
            self.next_write = round
        else:
            self.committed = write.setpoint
        return [
            notice
            for notice in notices
            if notice.observer == self.site.index and self.own.put(notice)
        ]
