"""Holds back news of isolations, marks and broken promises until a second host has their records.

Else a host could be lost with what it had announced, and the verdict would deny that. No log can
tell such a loss from a crash, so there is no time after which the news is safe to give.
"""

from collections import deque
from collections.abc import Callable, Iterable

from gridsieve.records.observations import Broken, Isolated, Marked, Observation
from gridsieve.records.segment import SegmentKey


class Embargo:
    def __init__(self) -> None:
        self._unlogged: list[Observation] = []
        self._logged: deque[tuple[SegmentKey, list[Observation]]] = deque()

    def __bool__(self) -> bool:
        return bool(self._unlogged or self._logged)

    def hold(self, news: Iterable[Observation]) -> list[Observation]:
        """Returns what need not wait."""
        free: list[Observation] = []
        for seen in news:
            (self._unlogged if isinstance(seen, Isolated | Marked | Broken) else free).append(seen)
        return free

    def logged(self, key: SegmentKey, rounds: float) -> None:
        """With this segment, the log has all records of so many rounds."""
        if covered := [seen for seen in self._unlogged if seen.round < rounds]:
            self._unlogged = [seen for seen in self._unlogged if seen.round >= rounds]
            self._logged.append((key, covered))

    def release(self, is_safe: Callable[[SegmentKey], bool]) -> list[Observation]:
        """``is_safe`` says whether the log, up to a segment, would outlast this host."""
        told: list[Observation] = []
        while self._logged and is_safe(self._logged[0][0]):
            told += self._logged.popleft()[1]
        return told
