"""When the datagrams that a real network has lost on one direction of a link are a silence.

A link that connects may lose a fifth of what is sent on it, and by chance some more. So a stretch
is a silence if it lost over 8 datagrams beyond that fifth, which 11 in a row do. A link at rest
sends fewer in that time, so a row of losses counts by its rounds. A silence ends with the last
loss before the link has made up for those 8.
"""

from gridsieve.system.rounds import TIMELY_ROUNDS

_ARRIVALS_PER_LOSS = 4
_MOST_OWED = _ARRIVALS_PER_LOSS * TIMELY_ROUNDS


class Losses:
    """A leaky bucket, which each loss fills and each arrival drains."""

    def __init__(self) -> None:
        self.owed = 0  # arrivals, until no more than a fifth is lost
        self.since = 0  # the round in which that was last so
        self._is_silent = False  # from then on

    @property
    def is_full(self) -> bool:
        return self.owed == _MOST_OWED

    def arrive(self, datagrams: int) -> None:
        self.owed = max(self.owed - datagrams, 0)

    def lose(self, start: int, datagrams: int = 1, row_rounds: int = 0) -> bool:
        """Whether these losses, from round ``start`` on, make all from ``since`` on a silence."""
        if not self.owed:
            self.since, self._is_silent = start, False
        owed = self.owed + _ARRIVALS_PER_LOSS * datagrams
        self.owed = min(owed, _MOST_OWED)
        self._is_silent |= max(owed, _ARRIVALS_PER_LOSS * row_rounds) > _MOST_OWED
        return self._is_silent
