"""When the real network kept one host of a cell from hearing another."""

from bisect import bisect_right
from itertools import accumulate

from gridsieve.records.history import HEARTBEAT_ROUNDS
from gridsieve.system.rounds import TIMELY_ROUNDS
from gridsieve.system.spans import Span, Spans

# A stall of 9 rounds can make a sample 11 old, and only its first heartbeats are overdue.
_DELAYED_BEATS = TIMELY_ROUNDS - 1 - HEARTBEAT_ROUNDS
_MOST_LOST, _LOSS_WINDOW = 20, 100  # on a way that still connects: so many in so many rounds


class Silence:
    """One direction between two hosts. It counts only the ``judged`` rounds, in which both ran."""

    def __init__(self, missed: Spans, judged: Spans, rounds: int) -> None:
        self._judged, self._rounds = list(judged), rounds
        self._before = [0, *accumulate(until - start for start, until in judged)]  # by span
        runs = Spans(
            (self._beat(start), self._beat(until - 1) + 1) for start, until in missed & judged
        )
        long = [run for run in runs if run[1] - run[0] > TIMELY_ROUNDS]
        lost = [beat for run in runs - Spans(long) for beat in range(*run)]
        pairs = zip(lost, lost[_MOST_LOST:], strict=False)
        lossy = [(first, last + 1) for first, last in pairs if last - first < _LOSS_WINDOW]
        self.long = self._in_rounds(long)
        self.spans = self._in_rounds(long + lossy)
        self.suspect = self._in_rounds(lossy + [(a, b) for a, b in runs if b - a >= _DELAYED_BEATS])

    def _in_rounds(self, beats: list[Span]) -> Spans:
        """An end that nobody could judge reaches as far as the next heartbeat that came."""
        return Spans((self._round(start - 1) + 1, self._round(until)) for start, until in beats)

    def _beat(self, round: int) -> int:
        """How many judged rounds came before this one."""
        span = bisect_right(self._judged, round, key=lambda span: span[1])
        return self._before[span] + round - self._judged[span][0]

    def _round(self, beat: int) -> int:
        if not 0 <= beat < self._before[-1]:
            return -1 if beat < 0 else self._rounds
        span = bisect_right(self._before, beat) - 1
        return self._judged[span][0] + beat - self._before[span]
