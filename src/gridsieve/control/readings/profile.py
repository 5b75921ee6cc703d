"""The section's voltages as the board shows them, with stand-ins for the absent and the disputed.

An *offset* is a node's voltage less this node's own at the same date.
"""

from math import inf
from typing import Final, final

from librt.vecs import append, vec
from mypy_extensions import i64

from gridsieve.control.params import LARGEST, between, clip
from gridsieve.control.readings.entry import Entry
from gridsieve.control.readings.reading import drop_at
from gridsieve.control.site import Grid

_UNREACHED: Final = -1
_ELSEWHERE: Final = -2  # in another section


@final
class Profile:
    def __init__(self, grid: Grid, entries: list[Entry]) -> None:
        size = grid.size
        self.mean_offset = 0.0  # of the converters
        self.low_offset = self.high_offset = 0.0  # the extremes of the undisputed nodes
        self.low_inside_offset = self.high_inside_offset = 0.0  # of those inside the limits
        self._grid = grid
        self._entries = entries
        # For the mean, which would otherwise fetch every entry in every round.
        self.plain = vec[float]([0.0] * (2 * size))  # each entry's voltage, then this node's
        self._doubtful = vec[bool]([False] * size)  # it has stand-ins, is disputed or elsewhere
        self._converters = float(grid.converters)  # in the section
        # A voltage that does not count in full has the nearest that do as its stand-ins.
        self._lines_away = vec[i64]([0] * size)  # from those
        self._outward = vec[i64]()  # the nodes that have some, the nearest first
        self._astray = vec[bool]([False] * size)  # it is disputed, and apart from the bulk
        self._blamed = vec[bool]([False] * size)  # the fewest lies explain its disputes so
        self._lowest, self._highest = vec[float]([0.0] * size), vec[float]([0.0] * size)
        self._floor = self._ceiling = 1.0  # no voltage counts for more

    def post(self, node: i64, voltage: float, my_voltage: float) -> None:
        self.plain[2 * node], self.plain[2 * node + 1] = voltage, my_voltage

    def refresh(self, median_voltage: float, median_offset: float) -> None:
        grid, plain, doubtful = self._grid, self.plain, self._doubtful
        self._floor = floor = min(median_voltage, 1.0) - (1.0 - grid.low_voltage)
        self._ceiling = ceiling = max(median_voltage, 1.0) + (grid.high_voltage - 1.0)
        if len(self._outward) and self._lines_away[self._outward[-1]] > 1:
            for node in self._outward:
                self._pass_offsets_to(node)
        total, low, high, low_inside, high_inside = 0.0, inf, -inf, inf, -inf
        for node in range(grid.size):
            voltage = plain[2 * node]
            offset = clip(voltage, floor, ceiling) - plain[2 * node + 1]
            if doubtful[node]:
                if self._lines_away[node] == _ELSEWHERE:
                    continue
                offset = self._stand_in(node, offset, median_offset)
            else:
                low, high = min(low, offset), max(high, offset)
                if grid.low_voltage <= voltage <= grid.high_voltage:
                    low_inside, high_inside = min(low_inside, offset), max(high_inside, offset)
            if node < grid.converters:
                total += offset
        self.mean_offset = mean = total / self._converters if self._converters else median_offset
        self.low_offset, self.high_offset = min(mean, low), max(mean, high)
        self.low_inside_offset = min(mean, low_inside)
        self.high_inside_offset = max(mean, high_inside)

    def find_stand_ins(self) -> None:
        any_disputed, self._converters = False, 0.0
        for node in range(self._grid.size):
            entry = self._entries[node]
            heard = entry.is_heard_here()
            self._lines_away[node] = 0 if heard else _UNREACHED if entry.member else _ELSEWHERE
            self._converters += float(entry.member and entry.converts)
            self._blamed[node] = self._astray[node] = False
            self._doubtful[node] = entry.disputed or not heard
            any_disputed |= heard and entry.disputed
        if any_disputed:
            self._weigh_disputes()
        self._outward = _search_outward(self._grid, self._lines_away)

    def _weigh_disputes(self) -> None:
        """A disputed voltage needs no stand-in if an undisputed one bears it out.

        Liars side by side bear each other out too, so that counts only in the bulk of the section,
        or where the fewest lies that explain the disputes are all of its opponents'.
        """
        entries, wired, size = self._entries, self._grid.wired, self._grid.size
        disputed = [entry.is_heard_here() and entry.disputed for entry in entries]
        members = {node for node, entry in enumerate(entries) if entry.member}
        tied = _tied_to_most(wired, members, disputed)
        sound = [entry.is_heard_here() and not entry.disputed for entry in entries]
        borne_out = [any(sound[far] for far in row) for row in wired]
        blamed = _blamed(wired, disputed, borne_out)
        for node in range(size):
            if disputed[node]:
                opponents = [blamed[far] for far in wired[node] if disputed[far]]
                cleared = bool(opponents) and all(opponents) and not blamed[node]
                if not (cleared or (tied[node] and borne_out[node])):
                    self._lines_away[node] = _UNREACHED
                self._blamed[node], self._astray[node] = blamed[node], not tied[node]

    def _stand_in(self, node: i64, offset: float, typical: float) -> float:
        """An absent voltage is rebuilt from the nearest that count in full, by Ohm's law where
        they share a line with it. Where those differ, and for a doubtful voltage, the value that
        is nearest to the median counts."""
        if self._lines_away[node] == 0:  # whoever bears it out may be an accomplice
            return (offset + typical) / 2.0
        low, high = self._rebuilt(node)
        near = clip(typical, low, high) if low <= high else typical
        if self._blamed[node]:  # but those who blame it may be the liars
            return (near + typical) / 2.0
        return between(near, offset, typical) if self._entries[node].is_heard() else near

    def offset(self, node: i64, drop: float) -> float:
        voltage, my_voltage = self.plain[2 * node], self.plain[2 * node + 1]
        return clip(voltage - drop, self._floor, self._ceiling) - my_voltage

    def _pass_offsets_to(self, node: i64) -> None:
        """Its stand-ins are those of the far ends that are a line nearer to them."""
        low, high, nearer = LARGEST, -LARGEST, self._lines_away[node] - 1
        rows, first = self._grid.wired_rows, node * self._grid.wired_row_bytes
        for end in range(i64(rows[first])):
            far = i64(rows[first + 2 * end + 1])
            if self._lines_away[far] == nearer:
                low = min(low, self._lowest[far] if nearer else self.offset(far, 0.0))
                high = max(high, self._highest[far] if nearer else self.offset(far, 0.0))
        self._lowest[node], self._highest[node] = low, high

    def _rebuilt(self, node: i64) -> tuple[float, float]:
        """The least and the greatest offset that its stand-ins give it."""
        astray = self._astray[node]
        if self._lines_away[node] > 1 and not astray:
            return self._lowest[node], self._highest[node]
        low, high = LARGEST, -LARGEST
        rows, first = self._grid.wired_rows, node * self._grid.wired_row_bytes
        for end in range(i64(rows[first])):
            far, place = i64(rows[first + 2 * end + 1]), i64(rows[first + 2 * end + 2])
            if self._entries[far].is_heard_here() if astray else self._lines_away[far] == 0:
                offset = self.offset(far, drop_at(self._entries[far].drops, place))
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


def _tied_to_most(wired: list[list[int]], members: set[int], disputed: list[bool]) -> list[bool]:
    """Who is in a part of over half of the members, with the lines between disputed nodes cut."""
    unseen = set(members)
    while 2 * len(unseen) > len(members):
        part = [unseen.pop()]
        for near in part:
            for far in wired[near]:
                if far in unseen and not (disputed[near] and disputed[far]):
                    unseen.remove(far)
                    part.append(far)
        if 2 * len(part) > len(members):
            bulk = set(part)
            return [node in bulk for node in range(len(wired))]
    return [False] * len(wired)


def _search_outward(grid: Grid, lines_away: vec[i64]) -> vec[i64]:
    """Count the lines from the nodes at 0 to all others. Gives those, the nearest first."""
    outward, rows, width = vec[i64](), grid.wired_rows, grid.wired_row_bytes
    for node in range(grid.size):
        for end in range(i64(rows[node * width])):
            far = i64(rows[node * width + 2 * end + 1])
            if lines_away[node] == _UNREACHED and lines_away[far] == 0:
                lines_away[node] = 1
                outward = append(outward, node)
    at: i64 = 0
    while at < len(outward):
        near = outward[at]
        for end in range(i64(rows[near * width])):
            far = i64(rows[near * width + 2 * end + 1])
            if lines_away[far] == _UNREACHED:
                lines_away[far] = lines_away[near] + 1
                outward = append(outward, far)
        at += 1
    return outward
