"""Who is expected in a census, and when one has enough readings to be counted."""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.ballot import Ballot
from gridsieve.census.credence import plausible
from gridsieve.census.neighbor import NEVER, Neighbor
from gridsieve.census.reading import PINNED
from gridsieve.census.roster import Roster
from gridsieve.census.site import Site
from gridsieve.census.tally import Tally

# Rounds without a new reading, after which a census is counted ...
_ALL_IN: Final = 2  # ... if every member's is in, and they are a majority
_MOST_IN: Final = 13  # ... if three in four are: latecomers cannot stall the island
_GIVE_UP: Final = 24  # ... in any case: the missing are cut off
_DEADLINE: Final = 78  # rounds after its epoch, so that it is counted before the last one expires
_MEMBERSHIP: Final = 110  # rounds; a little over a heartbeat
_ABSENCE: Final = 48  # rounds of censuses, after which a member is no longer awaited


@final
class Roll:
    """The members are the nodes that took part in a recent census, and at first everybody."""

    def __init__(self, site: Site, neighbors: list[Neighbor], roster: Roster) -> None:
        self.roster = roster
        self.site = site
        self.neighbors = neighbors
        self.seen: dict[int, int] = {}  # the last epoch that each member took part in
        self.rise: dict[int, float] = {}  # its bus's voltage above the mean, then
        self.missed: dict[int, int] = {}  # the first epoch of a member's absence
        self.majority_at: i64 = NEVER  # the last epoch with a majority's census
        self.secure: Tally | None = None  # the latest
        self.fresh = True

    def strike(self, ballot: Ballot, origin: i64, round: i64) -> None:
        if not self.roster.is_struck(origin, ballot.epoch):
            ballot.tallied = min(ballot.tallied, ballot.count - 1)
        self.roster.strike(origin, ballot.epoch, round)

    def worth_counting(self, ballot: Ballot, round: i64) -> bool:
        """With new readings, or once more when it is clear that the awaited will not come."""
        if ballot.count > ballot.tallied:
            return True
        return ballot.provisional and round - ballot.grown_at >= _GIVE_UP

    def count(self, ballot: Ballot, round: i64) -> Tally | None:
        """The ballot's tally, if it is time for one."""
        lull = round - ballot.grown_at
        if round - ballot.epoch >= _DEADLINE and round - ballot.opened_at >= _GIVE_UP:
            lull = _GIVE_UP
        if lull < _ALL_IN and ballot.count < ballot.size:
            return None
        awaited: dict[int, float] = {}
        if lull < _GIVE_UP:
            for node in range(ballot.size):
                if ballot.readings[node] is None and self._member(node, ballot.epoch):
                    awaited[node] = self.rise.get(node, 0.0)
        if lull < _MOST_IN and (awaited or 2 * ballot.count <= ballot.size):
            return None
        if ballot.count < 3 * len(awaited):
            return None
        if self._one_sided(ballot):
            return None
        readings = ballot.readings[:]
        for node in range(ballot.size):
            if self.roster.is_struck(node, ballot.epoch):
                readings[node] = None
        count = ballot.size - readings.count(None)
        if not count or count < len(awaited):
            return None
        tally = Tally(self.site.grid, ballot.epoch, readings, awaited)
        if tally.majority:
            self.majority_at = tally.epoch
        if tally.secure:
            self.secure = tally
        else:
            self._doubt(tally)
            if lull < _GIVE_UP and self._poorer(tally):
                ballot.tallied, ballot.provisional = ballot.count, True
                return None
        ballot.provisional = bool(awaited)
        if lull >= _GIVE_UP:
            self.seen.clear()
        self.fresh = False
        for node, reading in enumerate(tally.readings):
            if reading is not None:
                self.seen[node] = tally.epoch
                self.rise[node] = tally.buses.voltages[node] - tally.voltage
                if not ballot.tallied:  # in time
                    self.missed.pop(node, None)
            elif node in awaited:
                self.missed.setdefault(node, tally.epoch)
        return tally

    def _poorer(self, tally: Tally) -> bool:
        """Whether it vouches for nothing, and lacks nodes that a secure census had just now."""
        last = self.secure
        if last is None or tally.credible:
            return False
        return tally.count < last.count and last.epoch >= tally.epoch - _MEMBERSHIP

    def _one_sided(self, ballot: Ballot) -> bool:
        """Whether a neighbor that lately brought a majority's census has not heard of this one."""
        if 2 * ballot.count > ballot.size or ballot.epoch - self.majority_at > _MEMBERSHIP:
            return False
        return any(
            neighbor.trusted
            and ballot.readings[neighbor.index] is None
            and self.seen.get(neighbor.index) == self.majority_at
            for neighbor in self.neighbors
        )

    def _doubt(self, tally: Tally) -> None:
        """Take from a tally that is not secure what it cannot vouch for."""
        mine = tally.readings[self.site.index]
        if mine is None or tally.count == 1 or not plausible(tally, mine, mine.flags & PINNED != 0):
            tally.credible = False

    def _member(self, node: int, epoch: i64) -> bool:
        if node == self.site.index or self.roster.is_struck(node, epoch):
            return False  # its own reading is in by now, or there is none
        if node in self.missed and self.missed[node] <= epoch - _ABSENCE:
            return False  # each census was overtaken by the next before it gave the node up
        return self.fresh or (node in self.seen and self.seen[node] >= epoch - _MEMBERSHIP)
