"""Lies that are soon over: an estimate that goes far out and straight back.

An honest estimate can swing as far within a few rounds, after a load step or a restart. But it
does so in an unbroken run of messages, amid other movement, and never twice to the same bits.
A leap counts if it lacks any one of these. The observer's own estimates play no part.
"""

from math import nan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.trail import LENGTH, Point, Trail

_REACH: Final = 7  # rounds from a leap to the messages that flank it
_UNREST: Final = 3.0  # times the spread of the flanks, by which a lone leap must exceed the gap


@final
class Leaps:
    def __init__(self, voltage_gap: float, share_gap: float) -> None:
        self._voltage = _Series(False, voltage_gap)
        self._share = _Series(True, share_gap)

    def found(self, trail: Trail, newest: i64) -> bool:
        """Whether the messages that came since the last call show a leap."""
        start = trail.take_news()
        if start > newest:
            return False
        for _ in range(2):  # the news may be the outer flank of a leap
            earlier = trail.beside(start, -1, LENGTH // 2)
            if earlier is not None:
                start = earlier.round
        found = False
        point: Point | None = None
        for round in range(max(start, newest - LENGTH), newest + 1):
            after = trail.at(round)
            if after is not None:
                if point is not None:
                    if not _may_follow(point, after):
                        point.odd = after.odd = True
                    found |= self._voltage.leapt(trail, point, after)
                    found |= self._share.leapt(trail, point, after)
                point = after
        return found


@final
class _Series:
    """One of the two estimates."""

    def __init__(self, share: bool, gap: float) -> None:
        self._share = share
        self._gap = gap
        self._round: i64 = -1  # of the last leap
        self._value = nan

    def leapt(self, trail: Trail, point: Point, after: Point) -> bool:
        """Whether the step between these two messages gives a leap away."""
        share, value = self._share, point.estimate(self._share)
        if abs(value - after.estimate(share)) <= self._gap:
            after.odd |= point.odd and not point.joining and value == after.estimate(share)
            return False
        if point.odd and (after.odd or not point.joining):
            return True
        if point.joining or after.joining or after.round - point.round > _REACH:
            return False
        first, before = point, trail.beside(point.round, -1, _REACH)
        while before is not None and before.estimate(share) == value:
            first, before = before, trail.beside(before.round, -1, _REACH)
        if before is None or before.joining:
            return False
        flanks = [before.estimate(share), after.estimate(share)]
        if _beyond(value, flanks) <= self._gap:
            return False
        again = first is not point or (value == self._value and point.round != self._round)
        self._round, self._value = point.round, value
        for outer in (trail.beside(before.round, -1, _REACH), trail.beside(after.round, 1, _REACH)):
            if outer is None:
                return again
            flanks.append(outer.estimate(share))
        return again or _beyond(value, flanks) > self._gap + _UNREST * (max(flanks) - min(flanks))


def _may_follow(earlier: Point, later: Point) -> bool:
    """Whether one controller can have sent both, at one message a round, restarted or not."""
    rounds = later.round - earlier.round
    if earlier.incarnation == later.incarnation:
        return 0 < later.serial - earlier.serial <= rounds
    return later.serial < rounds


def _beyond(value: float, others: list[float]) -> float:
    return max(value - max(others), min(others) - value)
