"""Each node's newest signed reading, and the figures that the law takes from them.

A liar controls its own entry and nothing else, and connected nodes come to hold the same board.
A *safe interval* has a healthy node's value at or below its low end, and one at or above its high
end, whichever minority of the island lies. It may be empty, with its ends the wrong way round.
"""

from math import inf, isnan, nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.doubts import Supposition
from gridsieve.control.entry import Entry
from gridsieve.control.leeway import leeway
from gridsieve.control.params import (
    FLOOD_ROUNDS,
    HEARTBEAT_ROUNDS,
    LARGEST,
    NEVER,
    NEWS_SHARE,
    READING_LIFE_ROUNDS,
    STALE_ROUNDS,
    UNVOUCHED_SHARE,
    clip,
)
from gridsieve.control.profile import Profile
from gridsieve.control.ranks import Ranks
from gridsieve.control.site import Site

_NOT_YET: Final = 1 << 60
# With such a delay, a node is off the board between two heartbeats for longer than a flood.
_VERY_LATE_ROUNDS: Final = READING_LIFE_ROUNDS - HEARTBEAT_ROUNDS + FLOOD_ROUNDS


@final
class Board:
    def __init__(self, site: Site) -> None:
        size = site.grid.size
        self.entries = [Entry() for _ in range(size)]  # by index
        self.profile = Profile(site.grid, self.entries)
        self.majority = False  # over half of the island is counted
        self.uneven = False  # it is, and their shares differ by more than news
        self.leeway = 0.0  # by which the mean should be under nominal
        self.median_gap = 0.0  # of the shares, each less this node's at its date
        self.median_share = 0.0
        self.common_voltage = 1.0  # which connected nodes can all report
        self.low_voltage = self.high_voltage = 1.0  # the safe intervals
        self.low_share = self.high_share = 0.0
        self.patient_low = self.patient_high = 1.0  # the voltages', if all overdue nodes are there
        self.sure_low = self.sure_high = 1.0  # the voltages', even if a healthy node is unheard of
        self.reinstated: i64 = 0  # how often a node was
        self._grid = site.grid
        self._me = site.index
        self._mine = self.entries[site.index]
        self._vouched_low, self._vouched_high = nan, nan  # worked out only when they are asked for
        self._voltages, self._shares = Ranks(size), Ranks(size)
        self._offsets, self._gaps = Ranks(size), Ranks(size)
        self._awaited: i64 = size
        self._slow_until: i64 = NEVER  # so long, any node that is missing may only be far away
        self._expiry: i64 = READING_LIFE_ROUNDS
        self._changed = False
        self._regrouped = True

    def post(
        self,
        node: i64,
        date: i64,
        voltage: float,
        share: float,
        drops: i64,
        my_voltage: float,
        my_share: float,
    ) -> None:
        entry = self.entries[node]
        if entry.counted:
            self._voltages.replace(entry.voltage, voltage)
            self._shares.replace(entry.share, share)
            self._offsets.replace(entry.voltage - entry.my_voltage, voltage - my_voltage)
            self._gaps.replace(entry.share - entry.my_share, share - my_share)
            self._changed = True
        self.profile.post(node, voltage, my_voltage)
        entry.date, entry.voltage, entry.share, entry.drops = date, voltage, share, drops
        entry.my_voltage, entry.my_share = my_voltage, my_share
        self._regrouped |= not entry.live
        entry.live, entry.overdue = True, False
        self._set_awaited(entry, False)
        self._expiry = min(self._expiry, date + READING_LIFE_ROUNDS)
        self._count(entry)

    def note_arrival(self, node: i64, round: i64) -> None:
        """A reading that comes very late shows that others may run out on their way.

        That is if the way is long, and not one link slow: nodes along it have all lesser delays.
        """
        entry = self.entries[node]
        entry.delay = round - entry.date
        if entry.delay > _VERY_LATE_ROUNDS:
            steps = {each.delay // STALE_ROUNDS for each in self.entries if not each.left_out}
            if steps.issuperset(range(_VERY_LATE_ROUNDS // STALE_ROUNDS + 1)):
                self._slow_until, self._changed = round + READING_LIFE_ROUNDS, True

    def void(self, node: i64) -> None:
        entry = self.entries[node]
        self._uncount(entry)
        self._regrouped |= entry.live
        entry.live = False

    def expect(self, node: i64, round: i64) -> None:
        """Void the entry of a node that is healthy now, and whose next reading is on its way."""
        self.void(node)
        entry = self.entries[node]
        entry.date, entry.overdue = round, False
        self.reinstated += 1
        self._set_awaited(entry, True)
        self._expiry = min(self._expiry, round + READING_LIFE_ROUNDS)

    def note_standing(self, node: i64, left_out: bool, disputed: bool, hijacked: bool) -> None:
        entry = self.entries[node]
        if (left_out, disputed, hijacked) != (entry.left_out, entry.disputed, entry.hijacked):
            self._uncount(entry)
            entry.left_out, entry.disputed, entry.hijacked = left_out, disputed, hijacked
            self._regrouped = self._changed = True
            self._count(entry)

    def refresh(self, round: i64) -> None:
        """Bring the figures up to date. They change only when an entry does."""
        if round > self._expiry:
            self._expire(round)
        voltages, shares, size = self._voltages, self._shares, self._grid.size
        if not self._changed or not voltages.count:
            return
        if self._regrouped:
            self.profile.find_stand_ins()
        self._changed = self._regrouped = False
        minority = (size - 1) >> 1
        self.sure_low, self.sure_high = voltages.low(minority), voltages.high(minority)
        awaited, overdue = self._awaited, self._overdue()
        if round < self._slow_until:
            awaited, overdue = len([entry for entry in self.entries if not entry.live]), 0
        self.patient_low, self.patient_high, _ = self._widened(awaited + overdue)
        self.low_voltage, self.high_voltage, self.common_voltage = self._widened(awaited)
        self.low_share, self.high_share = shares.low(minority), shares.high(minority)
        self.median_share, self.median_gap = shares.median(), self._gaps.median()
        if self._grid.converters < size:
            self.median_share = self._converters_median(self.median_share)
        self.majority = 2 * voltages.count > size
        self.uneven = self.majority and shares.high(0) - shares.low(0) > NEWS_SHARE
        self.profile.refresh(voltages.median(), self._offsets.median())
        self.leeway = 0.0
        if self.majority:
            self.leeway = leeway(self._grid, self.entries, self.profile, self.median_share)
        self._vouched_low = self._vouched_high = nan

    def vouched_low(self) -> float:
        """The low end of the shares' safe interval for this node, by the links as well."""
        if isnan(self._vouched_low):
            self._vouched_low = self._vouched(1.0)
        return self._vouched_low

    def vouched_high(self) -> float:
        if isnan(self._vouched_high):
            self._vouched_high = self._vouched(-1.0)
        return self._vouched_high

    def _vouched(self, sign: float) -> float:
        """Take others' shares for lies, from one end on, until that refutes the assumptions."""
        entries = self.entries
        live = vec[bool]([False] * self._grid.size)
        shares = vec[float]([inf] * self._grid.size)  # of those that are yet to be taken for lies
        for node in range(self._grid.size):
            entry = entries[node]
            live[node] = entry.live
            if entry.counted and node != self._me:
                shares[node] = sign * entry.share
        supposed = Supposition(self._grid, self._me, live)
        for node in range(self._grid.size):
            if entries[node].hijacked:
                supposed.add(node)
        while not supposed.refuted():
            node = _place_of_least(shares)
            if shares[node] == inf:
                break
            supposed.add(node)
            if supposed.refuted():
                return sign * shares[node]
            shares[node] = inf
        return sign * LARGEST

    def _widened(self, expected: i64) -> tuple[float, float, float]:
        """The voltages' safe interval and the common voltage, with so many nodes yet to be heard.

        If over half of the island is healthy, and heard or expected, only the rest of the board
        can be false, and the point of that interval that is nearest to nominal is safe too.
        """
        voltages = self._voltages
        rest = max(0, voltages.count + expected - (self._grid.size >> 1) - 1)
        if 2 * rest >= voltages.count:
            return self.sure_low, self.sure_high, self._mine.voltage
        common = clip(1.0, voltages.low(rest), voltages.high(rest))
        # Only toward nominal: it may rest on this node's own reading of a fault that is over.
        return min(self.sure_low, max(common, 1.0)), max(self.sure_high, min(common, 1.0)), common

    def _overdue(self) -> i64:
        count: i64 = 0
        for entry in self.entries:
            count += i64(entry.overdue)
        return count

    def _set_awaited(self, entry: Entry, awaited: bool) -> None:
        if awaited != entry.awaited:
            self._awaited += 1 if awaited else -1
            entry.awaited, self._changed = awaited, True

    def _converters_median(self, of_all: float) -> float:
        """The load fixes the converters' shares, while a median of meters would wander. But liars
        may be most of the converters, so this stays near the median of all nodes."""
        shares = sorted([e.share for e in self.entries[: self._grid.converters] if e.counted])
        if not shares:
            return of_all
        median = (shares[(len(shares) - 1) >> 1] + shares[len(shares) >> 1]) / 2.0
        return clip(median, of_all - UNVOUCHED_SHARE, of_all + UNVOUCHED_SHARE)

    def _count(self, entry: Entry) -> None:
        """A node that is left out still counts itself, and so follows the others."""
        if entry.live and not entry.counted and (not entry.left_out or entry is self._mine):
            self._voltages.add(entry.voltage)
            self._shares.add(entry.share)
            self._offsets.add(entry.voltage - entry.my_voltage)
            self._gaps.add(entry.share - entry.my_share)
            entry.counted = self._changed = True

    def _uncount(self, entry: Entry) -> None:
        if entry.counted:
            self._voltages.remove(entry.voltage)
            self._shares.remove(entry.share)
            self._offsets.remove(entry.voltage - entry.my_voltage)
            self._gaps.remove(entry.share - entry.my_share)
            entry.counted, self._changed = False, True

    def _expire(self, round: i64) -> None:
        self._expiry = _NOT_YET
        for node in range(self._grid.size):
            entry = self.entries[node]
            end = entry.date + READING_LIFE_ROUNDS
            if round > end:
                overdue = (entry.live or entry.overdue) and round <= end + FLOOD_ROUNDS
                self.void(node)
                self._set_awaited(entry, False)
                self._changed |= overdue != entry.overdue
                entry.overdue, end = overdue, end + FLOOD_ROUNDS
            if entry.live or entry.awaited or entry.overdue:
                self._expiry = min(self._expiry, end)


def _place_of_least(values: vec[float]) -> i64:
    place: i64 = 0
    least = inf
    for at in range(i64(len(values))):
        if values[at] < least:
            place, least = at, values[at]
    return place
