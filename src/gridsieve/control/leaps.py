"""Lies that are soon over: an estimate that goes far out and straight back.

An honest estimate can swing as far within a few rounds, after a load step or a restart. But it
does so in an unbroken run of messages, amid other movement, and never twice to the same bits.
A leap counts if it lacks any one of these. The observer's own estimates play no part.
"""

from math import nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.trail import LENGTH, NONE, SHARE, VOLTAGE, Trail

_REACH: Final = 7  # rounds from a leap to the messages that flank it
_UNREST: Final = 3.0  # times the spread of the flanks, by which a lone leap must exceed the gap


@final
class Leaps:
    def __init__(self, voltage_gap: float, share_gap: float) -> None:
        self._voltage_gap = voltage_gap
        self._share_gap = share_gap
        self._stepped_at: i64 = -LENGTH  # the last message that a far step led away from
        self._last = [(NONE, nan), (NONE, nan)]  # each estimate's last leap, and where it went

    def found(self, trail: Trail, newest: i64) -> bool:
        """Whether the messages that came since the last call show a leap."""
        news = trail.take_news()
        if news > newest:
            return False
        if 0 < news - self._stepped_at <= 2 * _REACH:
            news = self._stepped_at  # which may have waited for this flank
        found = False
        earlier = trail.beside(news, -1, LENGTH // 2)
        for later in range(max(news, newest - LENGTH), newest + 1):
            if trail.holds(later):
                if earlier != NONE and self._shows(trail, earlier, later):
                    found = True
                earlier = later
        return found

    def _shows(self, trail: Trail, round: i64, after: i64) -> bool:
        if not trail.may_follow(round, after):
            trail.mark_odd(round)
            trail.mark_odd(after)
        voltage = self._leapt(trail, round, after, VOLTAGE, self._voltage_gap)
        return self._leapt(trail, round, after, SHARE, self._share_gap) or voltage

    def _leapt(self, trail: Trail, round: i64, after: i64, which: i64, gap: float) -> bool:
        """Whether the step between two messages gives a leap away, in one of the estimates."""
        value = trail.estimate(round, which)
        if abs(value - trail.estimate(after, which)) <= gap:
            return False
        self._stepped_at = max(self._stepped_at, round)
        if trail.odd(round) and (trail.odd(after) or not trail.joining(round)):
            return True
        before = trail.beside(round, -1, _REACH)
        if before == NONE or trail.joining(before) or trail.joining(round) or trail.joining(after):
            return False
        flanks = [trail.estimate(before, which), trail.estimate(after, which)]
        if _beyond(value, flanks) <= gap:
            return False
        if value == self._last[which][1] and round != self._last[which][0]:
            return True
        self._last[which] = round, value
        first, last = trail.beside(before, -1, _REACH), trail.beside(after, 1, _REACH)
        if first == NONE or last == NONE or after - round > _REACH:
            return False
        flanks += [trail.estimate(first, which), trail.estimate(last, which)]
        return _beyond(value, flanks) > gap + _UNREST * (max(flanks) - min(flanks))


def _beyond(value: float, others: list[float]) -> float:
    return max(value - max(others), min(others) - value)
