"""The values that the readings on the board prove to lie within the healthy nodes' range.

Suppose that the readings are false from the lowest up, and that each node with over ``f``
compromised neighbors is compromised too. Sooner or later the assumptions of `range` refute that:
this node has over ``f`` such neighbors or, on links that are not robust, half of the island is
compromised. So one of those readings is a healthy node's, and the last of them is a safe low end.
The high end is its mirror.

A reading outlasts its fault, so a sensor that was mended and a new liar could pass for two liars
at once. A node therefore counts only for what it has said from before one moment until after it.
A sensor that reads in steps flips between two in good health, so it may have been a step away in
between.

A node's own proof of a lie has no part in this, so that all find the same common ends.
"""

from math import inf, isnan, nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.params import FLOOD_ROUNDS, MOST_AHEAD_ROUNDS, NEVER, clip
from gridsieve.control.readings.board import Board
from gridsieve.control.readings.past import SHARE, VOLTAGE
from gridsieve.control.readings.ranks import Ranks
from gridsieve.control.readings.supposition import Supposition
from gridsieve.control.readings.tournament import Tournament
from gridsieve.control.readings.vouching import HIGH, LOW
from gridsieve.control.site import Site

_NOT_YET: Final = 1 << 60


@final
class Survey:
    """Any of its intervals may be empty, with the ends the wrong way round."""

    def __init__(self, site: Site) -> None:
        self.date: i64 = NEVER  # of the oldest reading
        self.low_voltage, self.high_voltage = inf, -inf  # safe for this node
        self.common_low, self.common_high = inf, -inf  # voltages that all of the section may report
        # Robust links always leave such a voltage, unless nodes are missing. This is then the one
        # nearest to nominal between the groups that cannot follow each other.
        self.compromise = nan
        self._median_date: i64 = NEVER
        self._grid, self._me = site.grid, site.index
        self._excluded_at = vec[i64]([_NOT_YET] * site.grid.size)  # since when that is known
        self._version: i64 = -1  # of the board
        self._voltage = 1.0  # this node's, then
        self._low_share = self._high_share = nan  # until they are asked for
        self._supposed = Supposition(site.grid, site.index)
        self._dates = Ranks(site.grid.size)
        self._order = Tournament(site.grid.size)  # by their values, times the sign of an end
        self._ends = vec[float]([inf] * site.grid.size)  # by node, times that sign

    def take(self, round: i64, board: Board, voltage: float) -> None:
        """The last one stands until the board changes. The voltage is this node's newest."""
        dates, version = self._dates, board.version
        if version == self._version and dates.count:
            return
        self._version, self._voltage, dates.count = version, voltage, 0
        self._low_share = self._high_share = nan
        for node in range(self._grid.size):
            entry, known = board.entries[node], self._excluded_at[node]
            self._excluded_at[node] = min(known, round) if entry.excluded else i64(_NOT_YET)
            if entry.live and not entry.excluded:
                dates.add(float(entry.date))
        self.date = self._median_date = round
        if dates.count:
            self.date, self._median_date = i64(dates.low(0)), i64(dates.low(dates.count // 2))
        self.low_voltage = self._end(board, LOW, VOLTAGE)
        self.common_low = self._common_end(board, LOW)
        self.high_voltage = self._end(board, HIGH, VOLTAGE)
        self.common_high = self._common_end(board, HIGH)
        self.compromise = nan
        if self._grid.robust and self.common_low > self.common_high:
            low, high = self._newest_end(board, LOW), self._newest_end(board, HIGH)
            if low > high:
                self.compromise = clip(1.0, high, low)

    def share(self, board: Board, end: float) -> float:
        """The ``LOW`` or ``HIGH`` end, just after ``take``."""
        if end == LOW and isnan(self._low_share):
            self._low_share = self._end(board, LOW, SHARE)
        if end == HIGH and isnan(self._high_share):
            self._high_share = self._end(board, HIGH, SHARE)
        return self._low_share if end == LOW else self._high_share

    def _end(self, board: Board, sign: float, quantity: i64) -> float:
        """This node's. Every other node's voltage is then in ``_ends``.

        Every node has spoken since the oldest reading, but one slow node can keep that old. So the
        date of the median reading serves as a second moment.
        """
        self._forget_ends()
        self._sweep(board, self.date - MOST_AHEAD_ROUNDS, self.date, sign, quantity)
        if (median := self._median_date) > self.date:
            self._sweep(board, median - MOST_AHEAD_ROUNDS, median, sign, quantity)
        return sign * self._ends[self._me]

    def _newest_end(self, board: Board, sign: float) -> float:
        """The common end, were each node to count for its newest voltage alone."""
        self._forget_ends()
        self._sweep(board, _NOT_YET - 1, NEVER, sign, VOLTAGE)
        return self._common_end(board, sign)

    def _forget_ends(self) -> None:
        for node in range(self._grid.size):
            self._ends[node] = inf

    def _sweep(self, board: Board, since: i64, until: i64, sign: float, quantity: i64) -> None:
        """Lower each node's end by what was said in all of this time."""
        grid, values, supposed = self._grid, self._order.values, self._supposed
        supposed.clear()
        sheet, past, start = grid.accuracy, board.past, float(since)
        step = 2.0 * (sheet.voltage_rounding if quantity == VOLTAGE else sheet.current_rounding)
        for node in range(grid.size):
            entry = board.entries[node]
            values[node] = inf
            if entry.excluded or (entry.live and entry.date >= until):
                lasting = past.greatest_since(node, start, sign, quantity)
                if step > 0.0 and until > NEVER:
                    end = float(min(until, entry.date))
                    again = past.least_on_both_sides(node, start, end, sign, quantity)
                    lasting = max(lasting - step, again)
                values[node] = lasting
            if self._excluded_at[node] <= since:
                supposed.add(node)
        self._suppose(for_all=quantity == VOLTAGE)

    def _suppose(self, for_all: bool) -> None:
        """Take the values for false from the least up, for as long as that can lower an end."""
        grid, order, ends, supposed = self._grid, self._order, self._ends, self._supposed
        enough = grid.size if grid.robust else (grid.size + 1) // 2
        crowded: i64 = 0
        widest = -inf
        for end in ends:
            widest = max(widest, end)
        order.play()
        while supposed.count < enough:
            value = order.least()
            if value >= (widest if for_all else ends[self._me]):
                break
            supposed.add(order.take())
            while crowded < supposed.crowded_count:
                node = i64(supposed.crowded[crowded])
                crowded += 1
                ends[node] = min(ends[node], value)
            if not grid.robust and supposed.count >= enough:
                for node in range(grid.size):
                    ends[node] = min(ends[node], value)

    def _common_end(self, board: Board, sign: float) -> float:
        """Each node may go as far as its end, or as far as its own samples.

        Where a turn outlasts a flood, those may have moved far since its reading, and nodes hear of
        that at different times. So they count as having moved by up to twice as much as this one's.
        """
        common, reach = -inf, 2.0 if self._grid.turn_rounds > FLOOD_ROUNDS else 0.0
        for node in range(self._grid.size):
            entry = board.entries[node]
            if entry.counted and entry.member:
                moved = min(reach * sign * (self._voltage - entry.my_voltage), 0.0)
                common = max(common, min(self._ends[node], sign * entry.voltage + moved))
        return sign * (inf if common == -inf else common)
