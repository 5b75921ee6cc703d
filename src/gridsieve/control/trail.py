"""A neighbor's recent estimates by round, in whatever order its messages came."""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.message import JOINING, Message

LENGTH: Final = 48  # rounds

_NO_NEWS: Final = 1 << 60
_FLOW_WEIGHT: Final = 1.0 / 16.0


@final
class Point:
    def __init__(self) -> None:
        self.round: i64 = -1
        self.incarnation: i64 = 0
        self.serial: i64 = 0
        self.joining = False  # then its estimates are zero
        self.voltage = 0.0
        self.share = 0.0
        self.came_at: i64 = -1
        self.odd = False  # it was sent again, or is out of sequence, or repeats one that was so

    def estimate(self, share: bool) -> float:
        return self.share if share else self.voltage


@final
class Trail:
    def __init__(self) -> None:
        self.flow = 0.0  # the recent share of rounds in which the neighbor was heard
        self.heard_at: i64 = -1
        self._news: i64 = _NO_NEWS
        self._points = [Point() for _ in range(LENGTH)]

    def add(self, message: Message, round: i64, timely: bool) -> None:
        """A message that came in this round."""
        point = self._points[message.round % LENGTH]
        if point.round > message.round or round - message.round >= LENGTH:
            return
        if point.round < message.round:
            point.round, point.came_at, point.odd = message.round, round, False
            point.incarnation, point.serial = message.incarnation, message.serial
            point.joining = bool(message.flags & JOINING)
            point.voltage, point.share = message.est_voltage, message.est_share
            self._news = min(self._news, message.round)
        again = point.came_at < round  # a network's duplicates come together
        point.odd |= again
        if timely or again:
            self.heard_at = round

    def close(self, round: i64) -> None:
        """Called once a round, when its datagrams are in."""
        self.flow += _FLOW_WEIGHT * ((1.0 if self.heard_at == round else 0.0) - self.flow)

    def take_news(self) -> i64:
        """The earliest round that was added since the last call; if none, one far ahead."""
        news, self._news = self._news, _NO_NEWS
        return news

    def at(self, round: i64) -> Point | None:
        point = self._points[round % LENGTH]
        return point if point.round == round >= 0 else None

    def beside(self, round: i64, step: i64, reach: i64) -> Point | None:
        """The nearest point before (``step`` -1) or after (1) a round, within ``reach``."""
        for distance in range(1, reach + 1):
            point = self.at(round + step * distance)
            if point is not None:
                return point
        return None
