"""How far from its own values the others' readings let a node go.

It takes them for lies, from one end on, until the promises' assumptions forbid that. Then a healthy
node has sensed the last of those values, or one beyond it.
"""

from math import inf, isnan, nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.params import LARGEST
from gridsieve.control.readings.entry import Entry
from gridsieve.control.readings.supposition import Supposition
from gridsieve.control.readings.tournament import Tournament
from gridsieve.control.site import Grid

LOW: Final = 1.0
HIGH: Final = -1.0
# The questions. Each has an answer for either end.
_SHARE: Final = 0
_VOLTAGE: Final = 1
_ANSWERS: Final = 4


@final
class Vouching:
    """Each end, ``LOW`` or ``HIGH``, is worked out only when it is asked for."""

    def __init__(self, grid: Grid, me: i64, entries: list[Entry]) -> None:
        self._grid, self._me, self._entries = grid, me, entries
        self._minority = (grid.size - 1) >> 1
        self._spare: i64 = 0
        self._members_minority = self._minority
        self._answers = vec[float]([nan] * _ANSWERS)
        self._supposed = Supposition(grid, me)
        self._order = Tournament(grid.size)  # by the newest values, times the sign of an end

    def reset(self, spare: i64, members_minority: i64) -> None:
        """The board has changed. It counts so many nodes more than a healthy majority has on it."""
        self._spare, self._members_minority = max(spare, 0), members_minority
        for at in range(_ANSWERS):
            self._answers[at] = nan

    def share(self, end: float) -> float:
        """How far the node may steer its share, by its section's."""
        return self._answer(_SHARE, end)

    def voltage(self, end: float) -> float:
        """How far it may lean toward nominal, if its piece is over half of the island."""
        return self._answer(_VOLTAGE, end)

    def _answer(self, question: i64, sign: float) -> float:
        at = 2 * question + i64(sign == HIGH)
        if isnan(self._answers[at]):
            self._answers[at] = sign * self._least_that_is_no_lie(question, sign)
        return self._answers[at]

    def _least_that_is_no_lie(self, question: i64, sign: float) -> float:
        entries, size, of_voltage = self._entries, self._grid.size, question == _VOLTAGE
        order, supposed, value = self._order, self._supposed, LARGEST
        values = order.values
        for node in range(size):
            entry = entries[node]
            if of_voltage:
                supposed.in_reach[node] = entry.counted and not entry.hijacked
                values[node] = sign * entry.voltage if entry.counted else inf
            else:
                supposed.in_reach[node] = entry.live and entry.member
                values[node] = sign * entry.share if entry.counted and entry.member else inf
        most_liars = min(self._minority, self._spare) if of_voltage else self._members_minority
        values[self._me] = inf  # its own entry is an old sample
        order.play()
        supposed.clear()
        for node in range(size):
            if entries[node].hijacked:
                supposed.add(node)
        # One healthy node is outnumbered even by the one liar that speaks for all the others.
        while supposed.reachable <= most_liars and supposed.count + 1 < size:
            if supposed.takes_in_the_healthy():
                break
            if (value := order.least()) == inf:
                return LARGEST
            supposed.add(order.take())
        return value
