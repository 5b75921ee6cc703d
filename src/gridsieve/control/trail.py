"""A neighbor's recent messages by round, in whatever order they came.

Every datagram passes through here, so the rings are flat. A round names its message, and all
but ``holds`` and ``beside`` take only rounds that the trail holds.
"""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import JOINING, Message

LENGTH: Final = 64  # rounds; a power of two
NONE: Final = -1
VOLTAGE: Final = 0
SHARE: Final = 1

_ROUND: Final = 0
_INCARNATION: Final = 1
_SERIAL: Final = 2
_NOTES: Final = 3  # the round in which it came, and two flags
_JOINING: Final = 1
_ODD: Final = 2

_NO_NEWS: Final = 1 << 60
_FLOW_WEIGHT: Final = 1.0 / 16.0


def _at(round: i64) -> i64:
    return round & (LENGTH - 1)


@final
class Trail:
    def __init__(self) -> None:
        self.flow = 0.0  # the recent share of rounds in which the neighbor was heard
        self.heard_at: i64 = NONE
        self._news: i64 = _NO_NEWS
        self._facts = vec[i64]([NONE] * (4 * LENGTH))
        self._estimates = vec[float]([0.0] * (2 * LENGTH))

    def add(self, message: Message, round: i64, timely: bool) -> None:
        """A message that came in this round."""
        facts, at = self._facts, _at(message.round)
        if facts[4 * at + _ROUND] > message.round or round - message.round >= LENGTH:
            return
        if facts[4 * at + _ROUND] < message.round:
            facts[4 * at + _ROUND] = message.round
            facts[4 * at + _INCARNATION] = message.incarnation
            facts[4 * at + _SERIAL] = message.serial
            facts[4 * at + _NOTES] = round << 2 | (_JOINING if message.flags & JOINING else 0)
            self._estimates[2 * at + VOLTAGE] = message.est_voltage
            self._estimates[2 * at + SHARE] = message.est_share
            self._news = min(self._news, message.round)
        elif facts[4 * at + _NOTES] >> 2 < round:  # a network's duplicates come together
            self.mark_odd(message.round)
            timely = True
        if timely:
            self.heard_at = round

    def close(self, round: i64) -> None:
        """Called once a round, when its datagrams are in."""
        self.flow += _FLOW_WEIGHT * ((1.0 if self.heard_at == round else 0.0) - self.flow)

    def take_news(self) -> i64:
        """The earliest round that was added since the last call; if none, one far ahead."""
        news, self._news = self._news, _NO_NEWS
        return news

    def holds(self, round: i64) -> bool:
        return round >= 0 and self._facts[4 * _at(round) + _ROUND] == round

    def beside(self, round: i64, step: i64, reach: i64) -> i64:
        """The nearest round held before (``step`` -1) or after (1) this one, or ``NONE``."""
        for distance in range(1, reach + 1):
            if self.holds(round + step * distance):
                return round + step * distance
        return NONE

    def estimate(self, round: i64, which: i64) -> float:
        return self._estimates[2 * _at(round) + which]

    def joining(self, round: i64) -> bool:
        """Then its estimates are zero."""
        return self._facts[4 * _at(round) + _NOTES] & _JOINING != 0

    def odd(self, round: i64) -> bool:
        """Whether it was sent again, or does not fit the message before or after it."""
        return self._facts[4 * _at(round) + _NOTES] & _ODD != 0

    def mark_odd(self, round: i64) -> None:
        self._facts[4 * _at(round) + _NOTES] |= _ODD

    def may_follow(self, earlier: i64, later: i64) -> bool:
        """Whether honest code can have sent both: a message a round, each with new estimates."""
        if not self.joining(later) and (
            self.estimate(earlier, VOLTAGE) == self.estimate(later, VOLTAGE)
            or self.estimate(earlier, SHARE) == self.estimate(later, SHARE)
        ):
            return False
        facts, first, second = self._facts, 4 * _at(earlier), 4 * _at(later)
        if facts[first + _INCARNATION] == facts[second + _INCARNATION]:
            return 0 < facts[second + _SERIAL] - facts[first + _SERIAL] <= later - earlier
        return facts[second + _SERIAL] < later - earlier
