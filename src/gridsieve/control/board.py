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
from gridsieve.control.params import (
    LARGEST,
    READING_LIFE_ROUNDS,
    UNVOUCHED_SHARE,
    between,
    clip,
)
from gridsieve.control.reading import drop_at
from gridsieve.control.site import Site

_NOT_YET: Final = 1 << 60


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
        self.awaited = True  # its node started or got a new key at that date, and is not yet heard
        self.stand_ins: list[StandIn] | None = None  # unless its voltage counts in full


@final
class StandIn:
    """An entry that speaks for another node's bus, which is at ``place`` among its far ends."""

    def __init__(self, entry: Entry, place: i64) -> None:
        self.entry = entry
        self.place = place  # -1 if they share no line

    def voltage(self) -> float:
        return self.entry.voltage - (
            drop_at(self.entry.drops, self.place) if self.place >= 0 else 0.0
        )


@final
class Board:
    def __init__(self, site: Site) -> None:
        size = site.grid.size
        self.entries = [Entry() for _ in range(size)]  # by index
        self.majority = False  # over half of the island is counted
        self.mean_offset = 0.0  # of the converters' voltages, each less this node's at its date
        self.median_gap = 0.0  # of the shares, likewise
        self.median_share = 0.0
        self.common_voltage = 1.0  # which connected nodes can all report
        self.low_voltage = self.high_voltage = 1.0  # the safe intervals
        self.low_share = self.high_share = 0.0
        self._grid = site.grid
        self._me = site.index
        self._mine = self.entries[site.index]
        self._vouched_low, self._vouched_high = nan, nan  # worked out only when they are asked for
        self._voltages, self._shares = Ranks(size), Ranks(size)
        self._offsets, self._gaps = Ranks(size), Ranks(size)
        # For the mean, which would otherwise fetch every entry in every round.
        self._plain = vec[float]([0.0] * (2 * size))  # each entry's voltage, then this node's
        self._doubtful = vec[bool]([False] * size)  # it has stand-ins, or is disputed
        self._awaited: i64 = size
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
        entry.live = True
        self._set_awaited(entry, False)
        self._expiry = min(self._expiry, date + READING_LIFE_ROUNDS)
        self._count(entry)

    def void(self, node: i64) -> None:
        entry = self.entries[node]
        self._uncount(entry)
        self._regrouped |= entry.live
        entry.live = False

    def expect(self, node: i64, round: i64) -> None:
        """Void the entry of a node that is healthy now, and whose next reading is on its way."""
        self.void(node)
        entry = self.entries[node]
        entry.date = round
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
        # If over half of the island is healthy, and heard or awaited, only the rest of the board
        # can be false, and the point of that interval that is nearest to nominal is safe too.
        rest = max(0, voltages.count + self._awaited - (size >> 1) - 1)
        self.low_voltage, self.high_voltage = voltages.low(minority), voltages.high(minority)
        self.common_voltage = self._mine.voltage
        if 2 * rest < voltages.count:
            common = self.common_voltage = clip(1.0, voltages.low(rest), voltages.high(rest))
            # Only toward nominal: it may rest on this node's own reading of a fault that is over.
            self.low_voltage = min(self.low_voltage, max(common, 1.0))
            self.high_voltage = max(self.high_voltage, min(common, 1.0))
        self.low_share, self.high_share = shares.low(minority), shares.high(minority)
        self.median_share, self.median_gap = shares.median(), self._gaps.median()
        if self._grid.converters < size:
            self.median_share = self._converters_median(self.median_share)
        self.majority = 2 * voltages.count > size
        self.mean_offset = self._mean_offset()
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
        supposed = Supposition(self._grid, self._me, [entry.live for entry in entries])
        for node, entry in enumerate(entries):
            if entry.hijacked:
                supposed.add(node)
        if not supposed.refuted():
            ranked = [(sign * each.share, at) for at, each in enumerate(entries) if each.counted]
            for share, node in sorted(ranked):
                if node != self._me:
                    supposed.add(node)
                    if supposed.refuted():
                        return sign * share
        return sign * LARGEST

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
            if round - entry.date > READING_LIFE_ROUNDS:
                self.void(node)
                self._set_awaited(entry, False)
            elif entry.live or entry.awaited:
                self._expiry = min(self._expiry, entry.date + READING_LIFE_ROUNDS)

    def _find_stand_ins(self) -> None:
        """A voltage needs none if it is undisputed, or an undisputed one bears it out.

        Liars side by side bear each other out too, so that counts only in the bulk of the island.
        """
        entries, wired = self.entries, self._grid.wired
        undisputed = [entry.live and not entry.left_out and not entry.disputed for entry in entries]
        full = list(undisputed)
        heard = [entry.live and not entry.left_out for entry in entries]
        disputed = [heard[node] and entry.disputed for node, entry in enumerate(entries)]
        tied = _tied_to_most(wired, disputed)
        for node in range(len(entries)):
            if disputed[node]:
                full[node] = tied[node] and any(undisputed[far] for far in wired[node])
        nearest = _nearest(wired, full)
        for node in range(len(entries)):
            if disputed[node] and not tied[node]:
                nearest[node] = [far for far in wired[node] if heard[far]]
        for node, entry in enumerate(entries):
            self._doubtful[node] = entry.disputed or not full[node]
            entry.stand_ins = None
            if not full[node]:
                entry.stand_ins = [
                    StandIn(entries[far], wired[far].index(node) if node in wired[far] else -1)
                    for far in nearest[node]
                ]

    def _mean_offset(self) -> float:
        """An absent voltage is rebuilt from the nearest that count in full, by Ohm's law where
        they share a line with it. Where those differ, and for a doubtful voltage, the value that
        is nearest to the median counts."""
        centre, typical = self._voltages.median(), self._offsets.median()
        floor = min(centre, 1.0) - (1.0 - self._grid.low_voltage)
        ceiling = max(centre, 1.0) + (self._grid.high_voltage - 1.0)
        total = 0.0
        plain, doubtful = self._plain, self._doubtful
        for node in range(self._grid.converters):
            offset = clip(plain[2 * node], floor, ceiling) - plain[2 * node + 1]
            if not doubtful[node]:
                total += offset
                continue
            entry = self.entries[node]
            stand_ins = entry.stand_ins
            if stand_ins is not None:
                low, high = LARGEST, -LARGEST
                for far in stand_ins:
                    rebuilt = clip(far.voltage(), floor, ceiling) - far.entry.my_voltage
                    low, high = min(low, rebuilt), max(high, rebuilt)
                near = clip(typical, low, high) if stand_ins else typical
                own_word = entry.live and not entry.left_out
                offset = between(near, offset, typical) if own_word else near
            else:  # it is disputed, and whoever bears it out may be an accomplice
                offset = (offset + typical) / 2.0
            total += offset
        return total / float(self._grid.converters)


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


def _nearest(wired: list[list[int]], among: list[bool]) -> list[list[int]]:
    """For each node, those of ``among`` that are the fewest lines away. One search finds all."""
    nobody: list[int] = []
    found = [nobody] * len(wired)
    rim = [node for node in range(len(wired)) if not among[node]]
    for node in rim:
        found[node] = [far for far in wired[node] if among[far]]
    rim = [node for node in rim if found[node]]
    while rim:
        reached: dict[int, list[int]] = {}
        for near in rim:
            for far in wired[near]:
                if not among[far] and not found[far]:
                    other = reached.get(far)
                    reached[far] = found[near] if other is None else sorted({*other, *found[near]})
        for far, ends in reached.items():
            found[far] = ends
        rim = list(reached)
    return found
