"""Each node's newest signed reading, and the figures that the law takes from them.

A liar controls its own entry and nothing else, and connected nodes come to hold the same board.
A *safe interval* has a healthy node's value at or below its low end, and one at or above its high
end, whichever minority of the island lies. It may be empty, with its ends the wrong way round.
"""

from math import inf, isnan, nan, sqrt
from typing import Final, final

from librt.vecs import append, vec
from mypy_extensions import i64

from gridsieve.control.doubts import Supposition
from gridsieve.control.params import (
    FLOOD_ROUNDS,
    HEARTBEAT_ROUNDS,
    LARGEST,
    MARGIN,
    NEVER,
    NEWS_SHARE,
    READING_LIFE_ROUNDS,
    SHIFT_VOLTAGE,
    STALE_ROUNDS,
    UNVOUCHED_SHARE,
    between,
    clip,
)
from gridsieve.control.reading import FROZEN, drop_at
from gridsieve.control.site import Site, place_of

_NOT_YET: Final = 1 << 60
_UNREACHED: Final = -1
# With such a delay, a node is off the board between two heartbeats for longer than a flood.
_VERY_LATE_ROUNDS: Final = READING_LIFE_ROUNDS - HEARTBEAT_ROUNDS + FLOOD_ROUNDS


@final
class Ranks:
    """Values that are kept in order as they come and go."""

    def __init__(self, capacity: i64) -> None:
        self.values = vec[float]([0.0] * capacity)
        self.count: i64 = 0

    def add(self, value: float) -> None:
        self.count += 1
        self._settle(self.count - 1, value)

    def remove(self, value: float) -> None:
        self.replace(value, inf)
        self.count -= 1

    def replace(self, old: float, new: float) -> None:
        low: i64 = 0
        high = self.count - 1
        while low < high:
            middle = (low + high) >> 1
            if self.values[middle] < old:
                low = middle + 1
            else:
                high = middle
        self._settle(low, new)

    def _settle(self, at: i64, value: float) -> None:
        """Move the gap at this place to where the value belongs, and fill it."""
        values, last = self.values, self.count - 1
        while at > 0 and values[at - 1] > value:
            values[at] = values[at - 1]
            at -= 1
        while at < last and values[at + 1] < value:
            values[at] = values[at + 1]
            at += 1
        values[at] = value

    def median(self) -> float:
        return (self.values[(self.count - 1) >> 1] + self.values[self.count >> 1]) / 2.0

    def low(self, liars: i64) -> float:
        """The low end of the safe interval, if at most this many values are false."""
        return self.values[liars] if liars < self.count else LARGEST

    def high(self, liars: i64) -> float:
        return self.values[self.count - 1 - liars] if liars < self.count else -LARGEST


@final
class Entry:
    """One node's reading, beside what this node sensed at the same date."""

    def __init__(self) -> None:
        self.date: i64 = 0
        self.voltage = 0.0
        self.share = 0.0
        self.drops: i64 = 0
        self.my_voltage = 0.0
        self.my_share = 0.0
        self.live = False  # it has a reading that is neither too old nor void
        self.left_out = False  # its node is named, or isolated by more than f
        self.hijacked = False  # by this node's own proof, or the records of more than f
        self.disputed = False  # the far end of one of its lines contradicts it
        self.counted = False
        self.overdue = False  # its reading has just run out, so the next may only be late
        self.delay: i64 = 0  # the rounds that its reading took to come
        self.awaited = True  # its node started or got a new key at that date, and is not yet heard

    def is_heard(self) -> bool:
        return self.live and not self.left_out


@final
class Board:
    def __init__(self, site: Site) -> None:
        size = site.grid.size
        self.entries = [Entry() for _ in range(size)]  # by index
        self.majority = False  # over half of the island is counted
        self.uneven = False  # it is, and their shares differ by more than news
        self.mean_offset = 0.0  # of the converters' voltages, each less this node's at its date
        self.low_offset = self.high_offset = 0.0  # the extremes of the undisputed ones, likewise
        self.leeway = 0.0  # by which the mean should be under nominal
        self.median_gap = 0.0  # of the shares, likewise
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
        # For the mean, which would otherwise fetch every entry in every round.
        self._plain = vec[float]([0.0] * (2 * size))  # each entry's voltage, then this node's
        self._doubtful = vec[bool]([False] * size)  # it has stand-ins, or is disputed
        # A voltage that does not count in full has the nearest that do as its stand-ins.
        self._lines_away = vec[i64]([0] * size)  # from those
        self._outward = vec[i64]()  # the nodes that have some, the nearest first
        self._astray = vec[bool]([False] * size)  # it is disputed, and apart from the bulk
        self._witnessed = vec[bool]([False] * size)  # it and a far end are heard, and undisputed
        self._blamed = vec[bool]([False] * size)  # the fewest lies explain its disputes so
        self._lowest, self._highest = vec[float]([0.0] * size), vec[float]([0.0] * size)
        self._floor = self._ceiling = 1.0  # no voltage counts for more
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
        self._plain[2 * node], self._plain[2 * node + 1] = voltage, my_voltage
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
            self._find_stand_ins()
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
        self.mean_offset = self._mean_offset()
        self._find_extremes()
        self.leeway = self._leeway() if self.majority else 0.0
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

    def _find_stand_ins(self) -> None:
        """A voltage needs none if it is undisputed, or an undisputed one bears it out.

        Liars side by side bear each other out too, so that counts only in the bulk of the island,
        or where the fewest lies that explain the disputes are all of its opponents'.
        """
        entries, wired, size = self.entries, self._grid.wired, self._grid.size
        disputed = [entry.is_heard() and entry.disputed for entry in entries]
        tied = _tied_to_most(wired, disputed) if True in disputed else disputed
        sound = [entry.is_heard() and not entry.disputed for entry in entries]
        borne_out = [any(sound[far] for far in row) for row in wired]
        blamed = _blamed(wired, disputed, borne_out) if True in disputed else disputed
        for node in range(size):
            entry = entries[node]
            full = entry.is_heard()
            self._blamed[node], self._witnessed[node] = (
                blamed[node],
                sound[node] and borne_out[node],
            )
            if disputed[node]:
                opponents = [blamed[far] for far in wired[node] if disputed[far]]
                cleared = bool(opponents) and all(opponents) and not blamed[node]
                full = cleared or (tied[node] and borne_out[node])
            self._lines_away[node] = 0 if full else _UNREACHED
            self._astray[node] = disputed[node] and not tied[node]
            self._doubtful[node] = entry.disputed or not full
        self._outward = _search_outward(wired, self._lines_away)

    def _mean_offset(self) -> float:
        """An absent voltage is rebuilt from the nearest that count in full, by Ohm's law where
        they share a line with it. Where those differ, and for a doubtful voltage, the value that
        is nearest to the median counts."""
        centre, typical = self._voltages.median(), self._offsets.median()
        self._floor = min(centre, 1.0) - (1.0 - self._grid.low_voltage)
        self._ceiling = max(centre, 1.0) + (self._grid.high_voltage - 1.0)
        for node in self._outward:
            self._pass_offsets_to(node)
        total = 0.0
        for node in range(self._grid.converters):
            offset = self._offset(node, 0.0)
            if not self._doubtful[node]:
                total += offset
            elif self._lines_away[node] == 0:  # whoever bears it out may be an accomplice
                total += (offset + typical) / 2.0
            else:
                low, high = self._rebuilt(node)
                near = clip(typical, low, high) if low <= high else typical
                if self._blamed[node]:  # but those who blame it may be the liars
                    near = (near + typical) / 2.0
                elif self.entries[node].is_heard():
                    near = between(near, offset, typical)
                total += near
        return total / float(self._grid.converters)

    def _find_extremes(self) -> None:
        low = high = self.mean_offset
        for node in range(self._grid.size):
            if not self._doubtful[node]:
                offset = self._offset(node, 0.0)
                low, high = min(low, offset), max(high, offset)
        self.low_offset, self.high_offset = low, high

    def _leeway(self) -> float:
        """A filter that holds a bus inside the limits parts the shares, so the mean yields first.

        Only a voltage that a far end bears out can ask for that, and for half of its tolerance.
        It overrules the shift.
        """
        grid, low, high = self._grid, 0.0, 0.0
        for node in range(grid.size):
            if self._witnessed[node]:
                above_mean = self._offset(node, 0.0) - self.mean_offset
                low, high = min(low, above_mean), max(high, above_mean)
        shift = self._shift()
        over = 1.0 + shift + high - (grid.high_voltage - MARGIN)
        under = grid.low_voltage + MARGIN - (1.0 + shift + low)
        down = clip(over, 0.0, MARGIN / 2.0 + max(shift, 0.0))
        up = clip(under, 0.0, MARGIN / 2.0 - min(shift, 0.0))
        return down - up - shift

    def _shift(self) -> float:
        """How far above nominal the mean would suit the converters that cannot move.

        Each reading is held against the mean of its own date, so an old one winds nothing up.
        """
        grid, low, high = self._grid, LARGEST, -LARGEST
        for node in range(grid.converters):
            entry = self.entries[node]
            if entry.drops & FROZEN and entry.is_heard() and not entry.disputed:
                gap = grid.gains.spans[node] * (entry.share - self.median_share)
                mean = entry.my_voltage + self.mean_offset + gap
                low, high = min(low, mean - 1.0), max(high, mean - 1.0)
        most = max(SHIFT_VOLTAGE - grid.accuracy.voltage_error / sqrt(grid.converters), 0.0)
        wanted = (low + high) / 2.0
        most = clip(most + MARGIN - abs(wanted), 0.0, most)  # what cannot suit them only harms
        return clip(wanted, -most, most)

    def _offset(self, node: i64, drop: float) -> float:
        voltage, my_voltage = self._plain[2 * node], self._plain[2 * node + 1]
        return clip(voltage - drop, self._floor, self._ceiling) - my_voltage

    def _pass_offsets_to(self, node: i64) -> None:
        """Its stand-ins are those of the far ends that are a line nearer to them."""
        low, high, nearer = LARGEST, -LARGEST, self._lines_away[node] - 1
        for far in self._grid.wired[node]:
            if self._lines_away[far] == nearer:
                low = min(low, self._lowest[far] if nearer else self._offset(far, 0.0))
                high = max(high, self._highest[far] if nearer else self._offset(far, 0.0))
        self._lowest[node], self._highest[node] = low, high

    def _rebuilt(self, node: i64) -> tuple[float, float]:
        """The least and the greatest offset that its stand-ins give it."""
        wired, astray = self._grid.wired, self._astray[node]
        if self._lines_away[node] > 1 and not astray:
            return self._lowest[node], self._highest[node]
        low, high = LARGEST, -LARGEST
        for far in wired[node]:
            entry = self.entries[i64(far)]
            if entry.is_heard() if astray else self._lines_away[far] == 0:
                offset = self._offset(far, drop_at(entry.drops, place_of(node, wired[i64(far)])))
                low, high = min(low, offset), max(high, offset)
        return low, high


def _blamed(wired: list[list[int]], disputed: list[bool], borne_out: list[bool]) -> list[bool]:
    """Who is at odds with several far ends, one of them borne out and at odds with no other."""
    opponents = [[far for far in row if disputed[far]] for row in wired]
    return [
        disputed[node]
        and not borne_out[node]
        and len(row) > 1
        and any(borne_out[far] and len(opponents[far]) == 1 for far in row)
        for node, row in enumerate(opponents)
    ]


def _tied_to_most(wired: list[list[int]], disputed: list[bool]) -> list[bool]:
    """Who is in a part of over half of the island, with the lines between disputed nodes cut."""
    unseen = set(range(len(wired)))
    while 2 * len(unseen) > len(wired):
        part = [unseen.pop()]
        for near in part:
            for far in wired[near]:
                if far in unseen and not (disputed[near] and disputed[far]):
                    unseen.remove(far)
                    part.append(far)
        if 2 * len(part) > len(wired):
            members = set(part)
            return [node in members for node in range(len(wired))]
    return [False] * len(wired)


def _search_outward(wired: list[list[int]], lines_away: vec[i64]) -> vec[i64]:
    """Count the lines from the nodes at 0 to all others. Gives those, the nearest first."""
    outward = vec[i64]()
    for node in range(i64(len(wired))):
        if lines_away[node] == _UNREACHED and any(lines_away[far] == 0 for far in wired[node]):
            lines_away[node] = 1
            outward = append(outward, node)
    at: i64 = 0
    while at < len(outward):
        near = outward[at]
        for far in wired[near]:
            if lines_away[far] == _UNREACHED:
                lines_away[far] = lines_away[near] + 1
                outward = append(outward, far)
        at += 1
    return outward


def _place_of_least(values: vec[float]) -> i64:
    place: i64 = 0
    least = inf
    for at in range(i64(len(values))):
        if values[at] < least:
            place, least = at, values[at]
    return place
