"""Holds back news of isolations, marks and broken promises until a second host has their records.

Else a host could be lost with what it had announced, and the verdict would deny that. No log can
tell such a loss from a crash, so there is no time after which the news is safe to give.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable

from gridsieve.records.observations import Broken, Isolated, Marked, Note, Observation
from gridsieve.records.segment import SegmentKey


class Embargo:
    def __init__(self) -> None:
        self.has_held_a_break = False
        self.released = 0  # rounds
        self._unlogged: list[Observation] = []
        self._logged: deque[tuple[SegmentKey, float, list[Observation]]] = deque()

    def __bool__(self) -> bool:
        return bool(self._unlogged) or any(news for _, _, news in self._logged)

    def hold(self, news: Iterable[Observation]) -> list[Observation]:
        """Returns what need not wait."""
        free: list[Observation] = []
        for seen in news:
            (self._unlogged if isinstance(seen, Isolated | Marked | Broken) else free).append(seen)
            self.has_held_a_break |= isinstance(seen, Broken)
        return free

    def recall(self, last: SegmentKey, news: Iterable[Observation]) -> None:
        """That of an earlier start, which is told again before any of this one."""
        self._logged.append((last, 0, list(news)))

    def logged(self, key: SegmentKey, rounds: float) -> None:
        """With this segment, the log has all records of so many rounds."""
        if len(self._logged) > 1 and not self._logged[-1][2]:  # it may have no backup for days
            self._logged.pop()
        self._logged.append((key, rounds, [seen for seen in self._unlogged if seen.round < rounds]))
        self._unlogged = [seen for seen in self._unlogged if seen.round >= rounds]

    def release(self, is_safe: Callable[[SegmentKey], bool]) -> list[Observation]:
        """``is_safe`` says whether the log, up to a segment, would outlast this host."""
        told: list[Observation] = []
        while self._logged and is_safe(self._logged[0][0]):
            _, rounds, news = self._logged.popleft()
            self.released = int(rounds) if rounds < math.inf else self.released
            told += news
        return told

    def give_up(self) -> list[Note]:
        """The first isolation of each node and each broken promise, in words that confirm none."""
        notes: dict[object, Note] = {}
        while self._logged and not self._logged[0][1]:  # an earlier start may have confirmed these
            self._logged.popleft()
        for seen in self.release(lambda _: True):
            words = f"not confirmed, as no other host has the record: in round {seen.round},"
            if isinstance(seen, Isolated):
                words += f" {seen.subject} was isolated by {seen.node} ({seen.reason})"
                notes.setdefault(seen.subject, Note(seen.round, words))
            elif isinstance(seen, Broken):
                words += f" {seen.promise} broke at {seen.node or seen.island}: {seen.words}"
                notes.setdefault((seen.island, seen.promise), Note(seen.round, words))
        return list(notes.values())
